# S24: One member exhausted another box's budget for names

**Found** by a model that tested 0.6.0, with `privacy/member_spends_record_budget`. After 336 cycles of `share` and `unshare` elsewhere, a withdrawal did not spread.

**Cause.** A rendezvous box signs advertisements on other members' behalf, and receivers charged them to the budget of its names.

**Fix.** Names have their own budget, and withdrawals need none.

**Test.** `advertisements_do_not_use_the_rate_limit_of_names`.

**Cost.** See [L11](L11-name-rate-limit.md).

**The advertisements' budget.** The same cycles spent it for free: 200 of them caused 405 records. A withdrawal that ends an advertisement is charged to the member's share, and a member
without share causes no update of a marked text's advertisement (`member_that_shares_and_withdraws_repeatedly_causes_few_advertisements`).
