# P589: `revoke LABEL` called its running target silent

**Found** by an independent test, `usage/revoke_calls_running_box_silent`.

**Cause.** The read excludes the target, and the error listed it with the silent members.

**Fix.** The error says that the target does not count.

**Cost.** None.

**Tests.** `failed_read_does_not_call_the_excluded_member_silent`.
