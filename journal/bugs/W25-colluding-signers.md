# A colluding origin and verifier change answers

A model showed this with `bench/audit_features.py collusion`, in which five of six boxes sign the same wrong state. **The first answer cannot be protected,** as shown below.
`colluding_origin_and_verifier_change_no_answer` shows it with two of ten, and is expected to fail. Answers are protected once the box has recomputed the template.

## Fixed: wrong state that stayed

**Cause.** A box recomputed only one in eight fetched templates. It kept the other seven on flash, and gave wrong answers from them until an eviction or a revocation.
It also accepted state that contradicted its own earlier computation, once its own blocks were evicted.

**Fix.** Every prompt that uses other boxes' state of a template queues its recomputation, unless this box has computed and signed that template. A restart or an exhausted budget
thus only postpones the audit to the next use. A fetched block must match the digests that this box has signed.

**Tests.** `colluders_change_no_answer_after_their_victim_was_idle` and `colluders_change_no_answer_to_a_text_that_their_victim_has_computed`. Both failed before.

**Cost.** A box computes each fetched template once while idle, and writes its blocks again, within the budgets of background work.
In one simulation of `faults-building` with this and other late fixes, the p99 of the first token was 20.4 s, against 19.8 s before.

## Fixed: an audit that never ended

A model found this with the case `network4/interrupted_audit_never_ends`, which 0.6.0 fails too. A box that used a template of 81 s once a minute spent its whole background budget, and audited no block.

**Cause.** The audit compared blocks only after computing all of them, and each prompt replaced the engine's state with the fetched one.

**Fix.** Each block is compared and replaced as soon as it is computed. A box that is never idle for one block, about 6 s, still audits nothing.

**Test.** `audit_ends_although_prompts_keep_interrupting_it`. **Cost.** A background job reads each cached block once more.

## Fixed: an audit that found no blocks

See [W60](W60-audit-without-blocks.md).

## Why the first answer cannot be protected

**Claim.** Suppose that a box V answers a prompt, in some run in which all boxes are honest, with a value *x* of the state that it did not compute. Let *S* be the boxes that had computed *x*
by then. If the boxes of *S* may collude, and V has no way to test a value other than to compute it or to compare it with what others send, then V uses a wrong value in some run.

**Proof.** Let the boxes of *S* run the unchanged protocol with an engine that yields another value for *x*, and computes everything else correctly from its inputs. Keep all
random choices and timing. Keys, roles and routes depend only on tokens and box IDs, so the same messages are sent, except for the bytes that depend on *x*, and their digests and signatures.
Each comparison succeeds, because all those bytes stem from the same altered computation. Each step that V or another honest box recomputes from its inputs matches, because only the step that yields *x* is wrong, and only *S* performs it.
So V decides as in the honest run, and uses the wrong value. Its influence is not small: one token's state changed an answer in [trust.md](../trust.md).

If V chooses secretly which steps to recompute, and recomputes a share *p* on average, some step is chosen with probability at most *p*. Colluders who alter that one succeed with probability at least 1 - *p*.

That leaves three remedies, and no other:

1. **Compute every step before answering.** That is the prefill that fetching exists to save.
2. **Make *S* larger than the number of colluders.** Tolerating *k* takes *k* + 1 computations before the first fetch, and *k* + 1 colluders still succeed. kvmesh has *k* = 1. See the attempt below.
3. **Test a value more cheaply than by computing it,** with a cryptographic proof or trusted hardware. The boxes have no such hardware, and we know of no proof system for llama.cpp's exact floating-point
   results that they could run. A test within a tolerance does not suffice, because answers must be identical. This is an engineering limit, not a theorem. See the calculation below.

## Attempt: a third signature

More signatures raise the number of colluders that it takes. We built a prototype that requires a third confirmed signer in meshes of four or more, and starts two verifiers at a template's first use.
On the node's 146 simulated tests, the tests that need two colluders to succeed found that they had no effect. But 35 tests failed, and many of those were honest use:

- A new marked text was not fetchable 3 s after its first use (28.4 s instead of about 5), nor a published one after one computation.
- A text with one running verifier was not shared at all, and sharing did not recover within a minute of a restart of the origin or an activation.
- Some failures only reflect the tests' setup, in which the second verifier was meant to fetch.

Some of that could be repaired. But each new template needs half as much computation again before its first fetch, an advertisement that 0.6.0 accepts has at most two signatures, and holders on 0.6.0 stop collecting at two.
And the audit's scenario would still change answers, as would any three members. We did not keep it. It is the next step if two colluders are the threat that matters.

## Calculation: checking the products instead of computing them

The cheapest known test of remedy 3 is Freivalds's: the holder sends the result of every matrix product, and V compares one random projection of each, which takes a small part of the product's time.
Suppose even that the engine's arithmetic were exact, and that one byte per value sufficed. SmolLM2-135M has 30 layers, each with 576 + 192 + 192 + 576 + 1,536 + 1,536 + 576 = 5,184 such values per token.
That is 156 KB per token, or 0.16 s on the best link of 8 Mbps. A box computes a token in 0.009 s, so the check takes 17 times as long as the prefill that it should replace.
Proofs that omit those values need arithmetic in a finite field, and so another engine, whose answers would differ from llama.cpp's. Neither was built.

An [independent review](../audit.md) accepts the proof for unlimited colluders only. **A fix is left to try for two:** the third signature failed tests on the earlier repair path, and was never measured on a workload.

## What limits the damage

Only boxes of closed invitations sign, every fetched template is audited, and a revoked or caught signer's state leaves even running prompts (W24).
