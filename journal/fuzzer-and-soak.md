# The second fuzzer, planted bugs, and the soak

All results are from the simulator with the stand-in engine. [simulator.md](simulator.md) has the first fuzzer.

## The relaxation is undone

The first fuzzer stopped making fast links with 20 % loss in `building` after seeds failed. That changed a
fault test's workload to make it pass. It generates them again, and the summaries' retries were fixed
instead ([summary-retries.md](summary-retries.md)).

## Regression cases

| Option | Result |
| --- | --- |
| A list of seeds | Not kept: any change of the generator turns a seed into another case |
| The workload file, with disk and delivery faults drawn from its seed | The first fuzzer. Half of the faults were still generated |
| New actions in the workload format | Not built: real processes cannot carry most of them out |
| The workload, followed by explicit injections | Chosen. About 15 KB for a small case |

A case still depends on the nodes' timing, so a later change can move a fault out of its window. The two
defects of the first box therefore also have direct tests.

## What the new faults found

The first 4,000 seeds had a confirmed change on one disk in 13 seeds, and lost it in 3.

| Finding | Fix |
| --- | --- |
| The box with the join address, without its records, took itself for a whole mesh. It confirmed changes alone. Closing the invitation through it expelled every other box for good. The documentation had listed this as a limit | See below |
| A box whose directory sync failed before and after a restart counted a loaded revocation as saved (1 of 8,000 seeds) | Such records count as unsaved until they are written again |
| A revocation took up to 82 s after a heal, because failed links were retried every 90 s | Links are retried sooner while a peer may lack one, and neighbors are reminded |
| A joining box learned of a revocation only at its first sync, which waits 18 s twice for sampled members that are down (2 of 10,000 seeds) | A box announces its revocations in answer to a join |
| That fix caused another defect (1 of 20,000 seeds): a joining box that had the revocation but not yet the join's response took itself for the last box of its mesh, and confirmed alone | The announcement carries the sender's membership record |
| 600 nodes, a power cut, and 104 nodes at 0.5 Mbps: control traffic rose to 12,000 packets/s, and stayed there after all faults had ended. Summary retries were 60 % of it, and 6 % of handshakes arrived | Retransmissions follow the round-trip time ([summary-retries.md](summary-retries.md)) |
| A failed removal left a block file outside the index and the budget until the next restart. The soak's drift check found it | The store sweeps its directory 10 minutes after a failure |

A box alone cannot tell a new mesh from a lost member list, so the fix has two parts:

| Option | Covers | Result |
| --- | --- | --- |
| Three membership records beside the box's key | Lost or unreadable records | Built. The quorum needs no new rule, and the box rejoins at once instead of within 20 minutes |
| The operator's computer remembers the members that it has seen | A new card or an old image | Built as `KnownMembers` |
| Wait for a contact after each start | Only a connected box | Not built: an idle mesh may stay silent for 20 minutes |

Clock jumps found nothing, as expected: no node code reads the wall clock. All nodes share tokio's monotonic
clock, so a pause is the only jump of it that can be injected.

## Three of my checks were wrong

Each change followed a failure.

- `fetch_delay` allowed for reads from slow flash, but not for removing damaged blocks, which a prompt
  without a fetch also waits for: 7 operations of 174 ms were the whole 1.22 s. I first made the removal
  asynchronous, but the store's model test rightly requires the file to be gone when a read returns.
- `has_neighbors` failed for the only node with its model, which can share nothing. It is exempt now.
- I guessed that all tables fill within four days. State files grew by 9 to 19 % a day in the first week,
  while a template's 8 earlier texts and the 2,048 usage entries filled. In 60 days on 16 nodes they stayed
  between 175 and 222 KB from day 21. That check now needs 24 days. The heap's limit is unchanged.

## Planted bugs

Building a copy per bug would take a minute each. One copy with every bug behind an environment variable
builds once, and the shipped code has no switch. The simulated disk's `ignores_sync` flag is gone.

My first bug for `surviving_change`, choosing between versions by hash, was reported in 0 of 40 seeds: the
box refuses such a change as superseded, so nothing confirmed is lost. It was replaced by one that loses data.
Lazy revocations were reported in 2 of 40 seeds at first, and in none once reminders repaired them. That bug is
now a box that drops revocations.

## A dishonest member

10,000 seeds of 0.4.0 had no wrong answer, although one member could change another's: every node in them was honest.

| Option | Result |
| --- | --- |
| A switch in the node | Not built: the shipped code would contain it |
| A hand-written peer | Not built: it must follow each change of the protocol, and makes only the moves that its author foresaw |
| The unchanged node with a wrapped engine, and block files forged on its disk | Chosen. It becomes origin, verifier, holder and trusted box by the product's own rules |

Wrong state is one constant byte. Inverting a byte would restore a block that is forged twice, and two colluders would disagree after an import.
The node comes from its own random stream, so each seed keeps its other events. On 0.4.0's node, 32 of seeds 0 to 99 have a wrong answer on
an honest node, and no other check fails. Six small cases that fail there are saved, with dishonest origins, holders, publishers and colluders.
With attestation, seeds 0 to 399 pass. The exemption covers 12 % of their answers.

One dishonest node cannot show that a revoked signer still counts, because the other signer is honest. `--collusion` adds a second one, and
checks a node's answers once it has the revocation. That exempts most answers, so it is not the default. Its first 200 seeds with 5 nodes pass,
and only 3 of them report the planted bug. My first saved case missed it too, probably because idle boxes recompute the text and block the
colluders before the revocation matters. `busy-box-holds-state-of-a-revoked-signer` keeps the victim busy, and reports it.

The dishonest node sends only what the honest code would: it never offers a certificate that it would itself refuse. The stand-in also changes wrong state
when it imports it, so an honest box that signed imported state would not reproduce the wrong digests, as a real engine would.

## Measuring the nodes' heap

| Option | Result |
| --- | --- |
| The process's heap | Not built: the traces grow faster than any leak |
| Kill the nodes and measure what is freed | Not built: a restart hides a leak |
| An allocator that stores the owning node after each allocation | Chosen. Two bytes each, and the disk and the trace copy what they keep |

Growth of the mean heap from day 4 to day 7, at `3032efd`:

| Nodes | Day 4 | Day 7 | Per day | CPU time |
| --- | --- | --- | --- | --- |
| 40 | 2,210 KB | 2,498 KB | 4.3 %, over the limit | 2 min |
| 100 | 2,544 KB | 2,714 KB | 2.2 %, over the limit | |
| 150 | 2,688 KB | 2,811 KB | 1.5 % | |
| 250 | 2,833 KB | 2,940 KB | 1.3 % | About 18 min |

A histogram of live allocations by size, over 120 days on 8 nodes, had one size that grew without limit:
7,216 bytes, once a day. It was the lab's own log of changes, which kept a node's copy of each template
alive. The other large sizes level off; by their sizes they are QUIC connections, the 48 recent texts and the
usage table. Allocations of 256 bytes still grew by 0.4 KB a day. They are probably advertisement slots, of
which each box has 32, but I did not confirm that.

A soak of 600 nodes took 8 minutes for its first 7.5 hours, and was stopped.

## State growth and writes after 0.5.0

`soak --nodes 40 --seed 4` failed `current_state_growth` with 3.4 % a day. Of the 19 KB, about 8 were a trending text, which stayed in its advertisement for days.
The rendezvous box now removes it at its next maintenance. **Seeds 3 and 4 of 1 to 6 still fail over 7 days,** with 2.3 and 2.6 %. Most of the state is the texts of cached
templates, which vary by up to 15 KB from day to day, and the check compares two single days with a tolerance of 11 KB. Over 21 days all six seeds pass it: from day 11 to day 21,
seed 3 goes from 166 to 198 KB, seed 4 from 199 to 213 KB, and seed 2 from 195 to 185 KB. The check is unchanged. In that longer run, one node of seed 4 exceeds `record_file_size`
on days 14 and 17, by 1 and 5 %; the cause is unknown.

Background writes had a token bucket of 1.2 GB that refilled by 0.8 GB a day, so the first day could have 2 GB. A bucket for 1 GB in any day would either fill the default
cache slowly or keep it current slowly. Copies now stop at 0.9 GB within a sliding 24 hours. Published templates and a box's own attestations count, but are not refused.
