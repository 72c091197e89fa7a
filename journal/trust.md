# Two signatures on fetched state

## Problem

A household can change its box's code, and wrong state changes a neighbor's answers. Up to 0.4.0 (c481463) one box was enough:

- A marked template needed only its holder's signature, and was audited after the answer.
- A published template needed only the publishing box's digest list, was never audited, and stayed in use after that box's revocation.

With one dishonest node, 32 of the fuzzer's seeds 0 to 99 had a wrong answer on another node.

## Options

1. **Audit afterwards** (up to 0.4.0, measured below). It limits the damage, but the first answer is wrong.
2. **Audit first.** That is computing, so fetching gains nothing.
3. **Two signatures,** from an origin and from a verifier that the origin cannot choose. Idle compute is abundant, and the verifier's copy is a replica.

We chose 3 (1d895f4). Seeds 0 to 1199 then had no wrong answer, nor had 200 seeds with two colluders, whose victims count once they have the revocation.
The choices within it were argued, and not measured one by one:

| Choice | Alternative | Reason |
| --- | --- | --- |
| One signature per template, over its list of digests | One per block | A box that computed a copy has the list, and needs only the verifier's 96 bytes from the advertisement |
| Certificates are in `templates/`, beside the text | In the block files | A late signature rewrites no block |
| The verifier is ranked by the *anchor*: the first marked block, or the last block of a published template | By the template's ID | An origin could try suffixes until it gets the verifier that it wants for a prefix |
| | By the ID, accepting only the exact template | That would end prefix sharing |
| | By block 0 | All templates on the house text would have one verifier |
| The rendezvous box is the first verifier | Separate rankings | It saves a text pull. The price is a handover after an edit of the base, which changes the anchor |
| Every background job imports only this box's own state | A separate audit | Its result can be signed, and comparing it with the cached blocks is the audit |
| Any member may sign (0.5.0; [reversed](#open-invitations)) | Only members of closed invitations | That would disable fetching during installation |
| Evidence blocks a box only on its accuser | On all boxes | Checking costs a recomputation, and acting without it would let one member cut off any other |

## Cost

Simulator, stand-in, 600 boxes, `building`; c481463 → 1d895f4. The later commit also has the fixes to records and catching up, and advertises
a template at its first use. No run had a violation.

| Workload | Seeds | p99 excess TTFT, s [range of seeds] | Control packets/s |
| --- | --- | --- | --- |
| `peak` | 101–116 | 13.01 [11.0–16.2] → 12.45 [10.9–14.7] | 72 → 66 |
| `cold-start` | 101–108 | 19.76 [16.6–21.1] → 18.82 [15.4–22.6] | 281 → 372 |
| `faults` | 101–108 | 20.58 [18.1–23.8] → 21.07 [18.8–22.2] | 202 → 188 |
| `house-update` | 101–108 | 13.57 [11.1–17.9] → 14.02 [11.1–16.1] | 349 → 395 |
| `stampede` | 101–108 | 28.22 → 28.22; tag `burst-no-lead` 7.3 → 9.0 | 162 → 182 |
| `peak`, `no-replication` | 101–108 | 23.16 → 23.13 | 49 → 53 |

The pooled differences in latency have both signs, and are small against the ranges of the seeds. The costs are 1.7 s in a burst without lead time,
and 12 to 32 % more packets where many templates are new.

## Blocks that 0.4.0 stored

Format version 1 does not say what a block rests on. 0.4.0 saved marked state only after an audit, so the only foreign source is published state.

| Rule | Result |
| --- | --- |
| Use a block with this box's own signature (1d895f4) | **Wrong answers** after the upgrade and the revocation. The block where computing met the fetch, and all later ones, have this box's signature |
| Use none at or after a prefix that is published now | Not built. The operator may have edited or removed the text, and one of under 256 tokens lies inside a private block |
| Use none at or after any prefix in the templates' history | Not built. The history has 8 texts, and no earlier staged ones. And the premise is wrong: see below |
| Recompute a chain's first block, and accept the rest if it is equal | Not built. That block may have been evicted and recomputed since the rest was built |
| Use them only if no other box was ever trusted (fbc95b0) | No wrong answer, but it emptied every cache except the publishing box's, and stored blocks must survive an upgrade |
| Use them until a box that was ever trusted leaves, a block has another box's header, or an audit differs (3cfb0f9) | Released as 0.5.0, with **wrong answers** until one of those events |
| Keep each on flash as a miss until this box has computed it again (89a4f12) | Chosen |

We had assumed that only blocks at or after a published prefix could be affected. But the engine keeps the tokens that consecutive prompts
have in common, and all chats begin with the same token. A queued prompt fetches from position 0, so an unrelated private prompt
inherits fetched state, saves it, and passes it on. One inherited token changed the stand-in's answer.

So a doubt about one such block applies to all. The rule of 0.5.0 kept 0.4.0's trust in the publishing box for these blocks: by reading, its wrong state was
used until one of the three events, and indefinitely if the shared blocks that would reveal it were evicted and the box is never revoked.

The audit reproduced this with six real processes. The office forged its blocks under 0.4.0, and two boxes fetched 151 and 183 tokens.
Right after the upgrade they gave the same kind of wrong answer as before it, and 30 s later right ones. 0.5.0 left that window open, because the released
compatibility test required a hit at the first prompt after an upgrade, and nothing on the disk tells the two cases apart.

Now the store reports each such block as it verifies the files after a start, and the node suspends it. Blocks that 0.5.0 computed on
one carry the same flag. The idle engine recomputes every published, registered and marked text with such a block, and the recurring prefixes that
0.5.0 stored. The result is compared with the old header, and replaces the file. 0.4.0 stored no private tokens, so a private text is
computed once by its next prompt. A match of its ancestors would not do, for the reason in the table. `first_answer_after_the_upgrade_is_right_although_the_forger_is_a_member`
failed before this change.

Only a box that is not enrolled uses these blocks at once. For a while, so did the only box that any template had ever trusted (fffa6b2), which saved the
publishing box one recomputation. That proof rested on the records being complete. The audit gave such a box an old copy of its records and cut it off,
and all 18 of its answers were wrong, so the exemption was removed.

The same inheritance was recorded correctly in format version 2, but spread the signers of one fetch to unrelated blocks,
which one revocation would all have discarded. The engine now drops fetched state if it would keep fewer than 16 tokens.

## Open invitations

The holder of an open invitation can generate keys until one is the verifier of a template, enrol it, and give both signatures.
The options were argued, and only the last was built:

| Rule | Objection |
| --- | --- |
| The boxes of one open invitation count as one signer | A household with a confirmed box and a copy of the next batch's invitation is still two. A building that is installed with one invitation fetches nothing either |
| One of the two signers must be confirmed | The same household |
| Also accept a publishing box with any other member | The publishing box saw the invitation when it enrolled, and would suffice alone. And a stored block lists signers, not pairs, so what 0.5.0 accepted could not be told apart |
| A command that confirms boxes and leaves the invitation open | A new kind of record, for what one invitation per batch already does |
| Only the boxes of closed invitations count | Chosen. The guide closes the invitation before it publishes anything, and the rule covers stored blocks too |

Boxes of an open invitation compute templates while idle, and fetch what confirmed boxes signed. While no verifier of a template is confirmed,
its holder collects signatures as before, and they count when the closure arrives.

The lab had never closed its invitation. Doing so in a formed mesh of 600 took about 490,000 control packets, and closing it before
the others joined saved none, so simulated nodes start with the closure on their disks. That exposed a fault: a joining box with only a closure took itself for
the last box of its mesh, and confirmed a change alone (d5ac30a).

## Busy boxes

In the audit with the real model, 0.5.0 fetched for 10 of 108 answers, and 0.4.0 for 57 of 130. We had blamed the verifiers' lack of idle time.
The largest cause was the origin: it had computed the template, but signed it in a background job, behind its prompts and its verifications for others.

`busy_boxes.rs` has that load in the simulator: 8 boxes, one client each, and 70 % repeats of a recent text on another box. The table gives the share of the repeats'
tokens that were computed, pooled over 6 seeds and about 1,000 repeats, for texts of up to 400 and up to 1,500 tokens.

| Change | 400 | 1,500 |
| --- | --- | --- |
| None | 0.66 | 0.69 |
| The origin signs from its cache | 0.53 | 0.51 |
| A job keeps each finished block, alone | 0.62 | 0.56 |
| Signing from the cache, and a verifier passes on its requesters' signatures | 0.44 | 0.43 |
| All three | 0.40 | 0.34 |
| **All three, and the newest verification first** | **0.38** | **0.32** |
| The next rank is asked once a verifier is late, alone | 0.69 | 0.75 |
| That, with all three | 0.49 | 0.41 |
| That, newest first, and no job for an advertised template | 0.36 | 0.32 |
| No signatures required | 0.18 | 0.17 |

Asking the next rank sooner was our first idea. It adds work to boxes that lack time, and helped only together with cancelling the surplus jobs. It was deleted, and never committed.
Passing on signatures matters in a small mesh, where the second box that computes a text for a prompt is usually one of its six verifiers.

The gain is much less clear in the audit itself (8 real processes, SmolLM2-135M, 200 s, one run each on an overloaded machine). Answers with fetched state went from
9 of 94 to 27 of 117 with seed 2, but from 15 of 80 to 14 of 83 with seed 1. That load also has about 25 kills and over 30 publications, each of which every box computes
before any verification. We did not separate those causes. 0.4.0's 57 of 130 needed no second computation, and is out of reach.

On `cold-start-building` (stand-in, seeds 1 to 4, about 440 marked templates), from the first token of a template's first use until its origin has both signatures:

| Build | p50 / p75 / p90 / p99, s | TTFT p99, s |
| --- | --- | --- |
| None of the changes | 3.5 / 6.75 / 25.5 / 90.5 | 36.7 |
| Chosen | 0.25 / 3.0 / 15.5 / 72.75 | 36.7 |
| With the next rank asked sooner | 0.25 / 3.25 / 18.25 / 72.5 | 36.4 |

The resolution is 0.25 s. The first use's lookup starts the verifier, so it usually ends together with the origin.

**`burst-no-lead`** had a p50 of 2.0 s on 0.4.0 and 3.6 s on 0.5.0 over seeds 101 to 116, but 2.50 and 2.57 s over seeds 1 to 8. The difference is
seed 115, with 28 s, where no box computed the text in advance. A template was trending only while its last 16 uses were half of all, which a burst of 200
ends within 10 s, and it can be advertised only once its text has arrived. We inferred from that, without a trace, that the text came late. A trend now lasts 20 s longer, and a second
requester is asked for the text too. With ce19d4f, which has many other changes, the p50 over seeds 101 to 116 is 1.7 s, and 2.5 s in seed 115. That seed is no longer held out for this change.

## A suspended prefill that loses a signer

Ten of 10,023 fuzz seeds were 3 to 30 s late, because a suspended prefill started again when one of its signers was revoked or caught. Keeping the part before the
first fetched token would not have sufficed: in seed 7717, 19 of the 30 s were computed after it. A running prefill has never been restarted, so a box that keeps the
0.5 s promise must finish some prompts on state that has just lost a signer. A suspended one now continues too if only one signer is lost, because each block then still
has a valid signature. An audit that finds wrong state blocks both, and the prefill starts again. The price: if two signers collude, and one of them is revoked
during a suspension, that answer is wrong, as it would have been without the suspension.

The closure shifted the timing of all seeds. Only 4768 and 6406 still failed without the change, and they are saved as cases.
With ce19d4f, 500 seeds with two colluders pass, and 2,999 of seeds 0 to 2999. In seed 652, the store reported a block as saved when it became readable again, although
no commit of its file had succeeded, and a power cut then removed it. That is not fixed.

## What a review with altered messages found

Eight kinds of forged certificate and seven invalid rates in hints changed no answer (`altered_messages.rs`). These faults were reproduced, and fixed in 019e8ff and 3ee7f6a:

| Fault | Fix |
| --- | --- |
| Any key can sign correct state. Eight such signatures displaced a verifier's own from an incomplete certificate | A full certificate keeps its box, the trusted boxes and the verifiers first |
| A requester is charged when its text arrives, so withheld texts filled all 64 tasks of a verifier | 16 per requester |
| A verification was charged for its suffix, but computed the base too: 2,064 s of compute, for a share of 600 s | It is charged for both: 657 s |
| Colluders' state can leave a NaN in the engine's unused memory, and a background job's result counts as the box's own | The engine is erased before a background job that follows fetched state |

Left as it is: a failed audit blocks all signers that the wrong block rests on, honest signers of earlier blocks included. The block's provenance
does not say who signed which part, and blocking too many costs only time.

## Up to 0.4.0: an audit after the answer

Unaudited state stayed in memory, with everything computed on it, and a box saved only what it had recomputed. Saving it with its dependencies
had seemed to need a second class of blocks and a graph that survives crashes; a set of signers in each file turned out to be enough.
A fetched template was saved and reported 20 to 50 s later, and not at all if the box stayed busy (journal/fetch-path.md).

`peak-building` at 2ab7bb2, with and without (`--set audits=false`):

| Seed | p99 TTFT | Control packets/s | Background CPU of the busiest box in the history |
| --- | --- | --- | --- |
| 1 | 14.61; 14.47 s | 100.8; 92.0 | 1.17; 1.04 % |
| 2 | 12.57; 12.38 s | 82.0; 72.1 | 1.21; 1.31 % |
| 3 | 16.67; 15.15 s | 120.4; 106.2 | 1.50; 1.24 % |

Pooled, p50 / p95 / p99 TTFT is 0.83 / 10.06 / 14.19 s against 0.83 / 10.20 / 14.12 s, and p99 excess is
12.26 against 12.63 s. The differences have both signs, so three seeds show no cost in latency.
