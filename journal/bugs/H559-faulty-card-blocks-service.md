# H559: The service could not start on a full or read-only card

**Found by** an independent test, `install/faulty_card_blocks_service`. Every start ended with `226/NAMESPACE`.

**Cause.** systemd 252 builds the directories of `PrivateDevices` and `PrivateTmp` under `/tmp`, which is on the card.

**Fix.** `DevicePolicy=closed`, and empty read-only file systems over `/tmp` and `/var/tmp`, which a box does not use.

**Cost.** The service sees the names in `/dev`, but still opens only the pseudo devices.

**Tests.** That case, and the stage `check_faulty_card` of `packaging/tests/test-systemd.sh`.
