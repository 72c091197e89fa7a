# P605: `rollout config` resumed a setting that another zone had paused

**Found by** an independent test (`rollouts/other_zone_pause_resumed`). It exited with 0, and the zone tried the failed context again.

**Cause.** The command asked only its own box.

**Fix.** It decides from the site's progress, as in [L513](L513-rollback-selects-a-superseded-model.md), and warns of a zone that does not respond.

**Cost.** That of L513.

**Tests.** `pause_in_another_zone_stops_the_rollout_for_the_commands`.
