# H569: A config rollout stopped a box whose own model file was damaged

**Found by** an independent test (`rollouts/config_rollout_stops_box`). The box restarted, refused its file, and exited.

**Cause.** The check before a restart covered only the program and the configuration file.

**Fix.** Before any switch, the box verifies its state file, the new model, and the model that it would return to. After an error it keeps answering, reports `disk_error`, repairs what it can download, and tries again after 30 s to 16 minutes.

**Cost.** Up to two more hashes of a model per switch, while the box answers. After more than 60 s without a gap they are repeated while requests wait.

**Tests.** `box_that_could_not_start_again_keeps_answering`.
