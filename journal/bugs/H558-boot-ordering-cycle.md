# H558: With cloud-init, the package closed an ordering cycle at every boot

**Found by** an independent test, `install/boot_ordering_cycle`. systemd deleted a job to break the cycle, in one boot `networking.service`.

**Cause.** `kvmesh-personalize.service` precedes `network-pre.target`, but had the default dependencies, and so followed `sysinit.target`. cloud-init orders the network before that target. The unit's condition is evaluated only after the ordering.

**Fix.** No default dependencies. The unit follows the file systems and the random seed. It costs nothing.

**Tests.** That case, and the stage `check_cloud_init_boot` of `packaging/tests/test-systemd.sh`.
