# `revoke LABEL` revoked the wrong box

**Found.** A model that tested release 0.6.0 found it with `operator/revoke_stale_label`: two boxes exchanged labels while the office box was off.

**Cause.** The command skipped the catch-up, because that could need the very box that is gone, and resolved the label in an outdated list.

**Fix.** For a label, it catches up with the quorum that remains without the target, resolves the label again, and refuses if the box differs.

**Tests.** `revoke_resolves_a_label_after_a_catch_up`.

**Cost and limits.** An independent model that tested the fix found that two dead boxes of three cannot be revoked by label. See [P44](P44-revoke-two-dead-boxes.md).
