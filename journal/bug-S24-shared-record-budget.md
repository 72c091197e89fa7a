# S24: One member exhausted another box's budget for names

**Found** by a model that tested 0.6.0, with `privacy/member_spends_record_budget`. After 336 cycles of `share` and `unshare` elsewhere, a withdrawal did not spread.

**Cause.** A rendezvous box signs advertisements on other members' behalf, and receivers charged them to the budget of its names.

**Fix.** Names have their own budget, and withdrawals need none.

**Test.** `advertisements_do_not_use_the_rate_limit_of_names`.

**Cost.** See [L11](bug-L11-name-rate-limit.md).
