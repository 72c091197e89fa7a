# Making the checker's verdicts and the baselines' figures mean something

## Stand-in state

**Problem.** One wrong byte of state must change the answer, but 8,192 tokens of 4,096 bytes are half
of a node's 64 MB, and 600 simulated nodes cannot hold them at all.

**Choice.** State is a pure function of a chained 8-byte seed, so the context holds seeds only. The
obvious import, which reads each seed from the state, is wrong: a damaged token in the middle would be
forgotten at the next intact one. The import instead recomputes the expected bytes, and folds any
difference into the chain. The expansion ran at 9.3 GB/s on one core.

## Summaries are compared bit by bit

**Problem.** "A damaged block is not advertised" and "no private key is in a summary" look like
membership tests. But a filter has about 0.03 % false positives, and a run tests thousands of keys, so
correct runs would fail.

**Choice.** The checker rebuilds a filter of the same size from the blocks that the holder could
legally advertise, and requires the received bits to be a subset. It first uses the blocks of the last
60 s, because all blocks of a history would fill a small filter and explain any bit.

**Cases that a simpler checker would misjudge.**

- A node killed between the rename and its report advertises a block that it never claimed. A power
  cut can also undo a removal. The listing after each kill explains both.
- Two adjacent relays that are powered off disconnect a row without any partition fault. The checker
  asks the link model for routes.

**Wrong guess.** I took "public" to mean a prefix of a published or marked text. The fuzzer showed that
a node also recomputes a marked suffix on top of an edited published text. Both parts are public, but
no client ever sent that combination.

## The central store collapsed for a reason unrelated to being central

`central` reuses the summary exchange with 599 fixed neighbors. On `peak-flat`, block traffic stopped
at about 3,900 s of virtual time, and control traffic rose to about 1,400 packets/s and stayed there.
The store sent each update to all 599 neighbors within 0.3 s. Once a snapshot no longer fits a datagram,
that is 599 QUIC handshakes through one radio, with a 5 s timeout. Reporting that run would have
flattered kvmesh. Limiting the exchanges in flight to 36 removed the collapse, which confirmed the cause.
The limit was not kept, because snapshots moved from QUIC to paced datagrams at the same time.

`central` first also inherited `textbook`'s whole blocks, which gave it a p50 TTFT of 5.07 s where the
planning model had 0.8 s. That was a handicap and not a property of the design, so it has partial blocks.

## `flood` and `full-resend`

Both get their best case. Flood's peers stay silent unless they hold a block, and it probes only on a
miss. `full-resend` keeps its deltas, so it pays for the airtime of 64 KB filters but not for their
staleness. With one transfer in flight per node it cannot queue without bound: on `smoke-building` it
sent 314 KB/s of control traffic against 0.7 KB/s for `textbook`.
