# P611: An upgrade stopped at dpkg's conffile prompt

**Found by** an independent test, `models/upgrade_stops_at_conffile_prompt`. The systemd test had hidden it with `--force-confold`.

**Cause.** `kvmesh config set` edits `/etc/kvmesh/kvmesh.toml`, which was a conffile, and 0.8.0 changed three of its comments.

**Fix.** The package ships the file in `/usr/share/kvmesh`, `postinst` copies it only if none exists, and a purge deletes it. dpkg keeps an earlier release's conffile as an obsolete one.
Freezing the file's bytes would have helped boxes of one release only, because those of 0.7.0 and 0.8.0 differ.

**Cost.** An unedited file no longer gets a later release's comments.

**Tests.** That case; `test-package.sh` refuses any conffile; `check_upgrade` of the systemd test has no input and no `--force-confold`.
