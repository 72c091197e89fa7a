# X11: No block transfer ran under the unit's sandbox

**Found by** a model, by reading. `de3477a` had removed the fetch from `systemd-guest.sh`, because a transfer needs three boxes.

**Fix.** The stages `check_upload` and `check_download` run the packaged box beside two others. The verifier stops before the request, so that only the origin can serve it. The earlier stages are unchanged.

All seven stages passed in one run, with `1883b35` and an upgrade from 0.6.0.
