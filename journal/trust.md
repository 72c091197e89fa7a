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
| Any member may sign | Only members of closed invitations | That would disable fetching during installation. So an open invitation's holder can be both signers, and `doctor` and the building view say so |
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
| Use them until a box that was ever trusted leaves, a block has another box's header, or an audit differs (3cfb0f9) | Chosen |

We had assumed that only blocks at or after a published prefix could be affected. But the engine keeps the tokens that consecutive prompts
have in common, and all chats begin with the same token. A queued prompt fetches from position 0, so an unrelated private prompt
inherits fetched state, saves it, and passes it on. One inherited token changed the stand-in's answer.

So a doubt about one such block applies to all. The chosen rule keeps 0.4.0's trust in the publishing box for these blocks: by reading, its wrong state is
used until one of the three events, and indefinitely if the shared blocks that would reveal it were evicted and the box is never revoked.

The audit reproduced this with six real processes. The office forged its blocks under 0.4.0, and two boxes fetched 151 and 183 tokens.
Right after the upgrade they gave the same kind of wrong answer as before it, and 30 s later right ones. Treating old blocks as misses until
the idle recomputation matches would close that window. We did not, because the released compatibility test requires a hit at the first
prompt after an upgrade, and nothing on the card tells the two cases apart.

The trusted boxes accumulate in a template's record until a removal, so the proof that none was revoked needs every version that could be a removal.
The proof can be mistaken if 0.4.0 dropped one of two concurrent edits, or while a box that lost its records but not its blocks catches up.

The same inheritance was recorded correctly in format version 2, but spread the signers of one fetch to unrelated blocks,
which one revocation would all have discarded. The engine now drops fetched state if it would keep fewer than 16 tokens.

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
