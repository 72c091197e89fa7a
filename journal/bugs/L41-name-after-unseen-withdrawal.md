# L41: A blank card named a withdrawn text again, and the name vanished

**Found** by a model that tested the fix of [L37](L37-name-on-blank-card.md). Release 0.6.0 passes.

**Cause.** A naming's tag was a hash of its text. With a quorum that lacked the box's records, the card signed the very record that its predecessor had withdrawn.

**Fix.** Tags are random, so a withdrawal ends only a naming that its signer knew. That needs no running author.
The hash had let a withdrawal end another card's naming, which the [replay](L42-withdrawal-on-blank-card.md) now does.

**Tests.** `naming_outlasts_an_unseen_withdrawal_without_its_author` and `repeated_naming_outlasts_an_unseen_withdrawal`. Both failed without the fix.

**Cost.** If two cards named one text as their first, and the second withdrew it, the name is in effect from the end of the outage until the author receives the first card's record.
