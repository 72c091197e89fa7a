# X294: `test-systemd.sh` expected 0.7.0 to share with this release

**Found by** a run with 0.7.0 as the previous package, whose box found no neighbor.

**Cause.** The upgrade stage was written when releases shared a protocol and a fingerprint. This one changes both, as the changelog says.

**Fix.** The previous release answers alone. After the upgrade, the box must keep its identity and configuration, and verify texts with its peer in both directions.
It must reuse its earlier state if its fingerprint is the same, and none otherwise.
