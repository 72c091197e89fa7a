# `revoke` succeeded for a mistyped ID

**Found.** A model that tested release 0.6.0 found it with `records/revoke_unknown_id`.

**Cause.** Any 64 hexadecimal digits were accepted.

**Fix.** An ID must be listed or already revoked, and an invitation's ID is refused with the right command. `--allow-unlisted` keeps it possible to
revoke a box that has enrolled but never joined.

**Tests.** `revoke_refuses_unlisted_ids_and_keeps_the_invitation_closable`.
