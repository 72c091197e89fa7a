# W555: Boxes that were off kept a withdrawn model (also P606, for the settings)

**Found by** an independent test (`rollouts/returning_box_keeps_withdrawn_model`, `rollouts/returning_box_never_gets_settings`). One box tried its own model with the old context, failed, and paused the finished rollback.

**Cause.** A box tried each kind with the other's running target, and kept the failure after that had changed.

**Fix.** A failure holds only while the box runs the other kind's target with which it was checked. It is not reported while the other kind is untried and unpaused. The other kind's attempt first tries both together, because two targets may fit only so.

**Cost.** Up to one more check per attempt. During a model's download, a box does not report that a config rollout has failed, so that does not pause; each box then keeps what it had.

**Tests.** `random_histories_end_on_the_last_target_and_lose_nothing`.
