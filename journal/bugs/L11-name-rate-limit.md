# L11: Every peer's rate limit dropped a successful naming

**Found** by a model that tested 0.6.0, with `operator/named_edit_not_spread`. The 18th edit of a 60 KB text never left its box.

**Cause.** Only receivers applied the limit on rewritten records, and silently.

**Fix.** The author applies it, and refuses the command. Receivers allow three times as much, which covers restarts of the author
and different member counts. Beyond that, the [confirmation](L8-name-single-copy.md) fails. A withdrawal is never limited,
because each follows a naming that was charged.

**Test.** `naming_is_refused_before_the_rate_limit_of_its_receivers`.

**Cost.** A dishonest member can cause four times the record traffic: one budget for advertisements, and three for names.
