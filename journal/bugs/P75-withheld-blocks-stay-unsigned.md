# P75: A saved block stayed unsigned and unadvertised

**Found by** the fuzzer, with [a new check](X15-unbounded-signature-delay.md). A model traced the causes.

**Cause.** A refused request used to repair a certificate, but [a withheld block](P1-activated-template-not-served.md) gets no requests. What remained had gaps:

- A certification that failed, as in a partition, was repeated by the next prompt, or after 30 minutes.
- A marked text was repaired only if its last block was saved.
- Only an origin repaired a published text. Other holders depended on an advertisement that could be missing, or name a signer that they had blocked. A holder of some blocks had no certificate at all.
- The signature of a blocked or revoked origin kept a holder from asking another.
- A holder waited for an advertisement that it already had, and whose signature did not count.

**Fix.** A newly withheld block causes a repair pass, which covers every template with such a block. A failed pass is repeated after 20 s, and later after a quarter of the time since its cause.
A peer's recovery restarts that schedule, and a box that reaches no verifier reports their timeouts, so that it notices one. Of many boxes that lack a published text's signatures, about 48 ask per pass.

**Failed attempt.** With unconditional retries, a box with a wrong engine made all six verifiers compute, and `no_single_box_changes_the_answer_to_a_marked_prompt` had too few fetches.
A box that has blocked two of a template's verifiers now asks again only for a prompt.

**Cost.** A box repeats its requests for a text that nobody can sign, about 20 times in the first half hour. One simulation of `faults-building` had 217 control packets/s, against 219 before,
and a p99 of the first token of 24.5 s, against 23.1 s.

**Tests.** `block_is_advertised_soon_after_its_verifiers_become_reachable`, and the saved cases `holder-of-a-published-block-lacks-its-signatures` and `published-text-is-signed-but-not-advertised`. All failed without the fix.

## Among 600 boxes

In the large case `one-relay-serves-many-slow-boxes`, 417 boxes still lacked a published text's signatures three minutes after the last heal. Only seven had its advertisement, and 48 requests per pass were too few.
A box whose neighbor advertises the text's last block now asks in any case; [P82](P82-late-signatures.md#among-600-boxes) extends that. That case failed without this, and CI does not run it.

**Cost.** A stale summary causes such requests too, for up to 20 minutes after a signer's revocation.
`faults-building` had 221 control packets/s with this and other changes.
