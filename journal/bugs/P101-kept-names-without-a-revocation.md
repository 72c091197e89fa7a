# P101: A later command restored half of a failed revocation

**Found by** a model that read the operator's commands, before their release.

**Cause.** `revoke` and `invite --close` write their entries to the computer's replica before they submit them, but their records only after the confirmation.
If the request never reached the box, the next command therefore restored the list of kept names without its revocation.
A final list applies at once, so after `--remove-names` a box that was still a member would have lost its names, and could have signed no further one.

**Fix.** A command restores no list whose author is a member. Saving the record first was rejected: a closure that a box with an outdated member list has failed to confirm must not take effect later.

**Test.** `list_of_kept_names_is_not_restored_without_its_revocation`.
