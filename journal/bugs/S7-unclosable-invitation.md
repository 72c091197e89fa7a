# A restored computer could not close an invitation

**Found.** A model that tested release 0.6.0 found it with `operator/unclosable_invitation`.

**Cause.** `revoke` printed 8 digits of the invitation's ID, which only a remaining member or the original computer could resolve.

**Fix.** It prints the whole ID, and first adds the members' invitations to the computer's journal.

**Tests.** `revoke_refuses_unlisted_ids_and_keeps_the_invitation_closable`.

**Cost and limits.** A computer that is restored after the revocation needs the printed ID or the invitation's file.
