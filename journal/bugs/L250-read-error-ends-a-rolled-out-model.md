# L250: One failed read made a box leave its rolled-out model, and discard its cache

**Found by** a model that had not written the rollouts, from reading them before their release.

**Cause.** At a start, any error in a rolled-out model or in `rollout-state/selections` selected the box's own model. Its fingerprint differs, so the box deleted every saved block, against promise 4.

**Fix.** The start tries each of these reads three times in half a second, like those of the identity. A longer error still selects the box's own model, because a box that cannot start would never replace an unreadable file.

**Tests.** `transient_read_error_at_a_start_keeps_the_rolled_out_model`.
