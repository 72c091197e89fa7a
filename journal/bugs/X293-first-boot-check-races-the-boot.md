# X293: `test-systemd.sh` checked the host name before the boot had set it

**Found by** a run on two busy cores: "the copy has the host name vm".

**Cause.** systemd starts a stage together with the other units. In the next run, the stage began at 19.3 s and `kvmesh-personalize.service` ended at 23.8 s.

**Fix.** The stage waits until that unit has deleted its marker file, and then makes the same assertion. It does not start the unit, so one that is not enabled still fails the test.
