# Named templates

## Problem

A resident's text could use the mesh only through a header that real clients cannot send, or through
`kvmesh template share` in a shell on every box that used it. Every client can select a model, so a text
should become one. Its name must never change its text: a neighbor's assistant would follow new
instructions without anyone selecting them.

## The name

| Option | Outcome |
| --- | --- |
| The first claim wins | Boxes have no clock and no master. After a partition, one side's name changes its text |
| Each box keeps the first text that it saw | One name has two texts in the building, and changes after a box loses its disk |
| `FLAT/TITLE` | Solves two residents, but not one who rewrites the record |
| The operator signs each name | Needs the operator for every name |
| `TITLE:DIGEST` (chosen) | Needs no state or order. Receivers derive the digest, so no record can claim one |

The cost is a long name. The author chooses both texts of a collision, so 8 hexadecimal digits would take
65,536 hashes and 16 digits about 4 billion. The name has 32. A bare title is not an alias, because an alias
would change its text. The page also never preselects a named template, as it does a published one.

## The record

The rest of this file describes 0.5.0 to 0.7.0. Names are now [entries of the register](names-on-the-register.md).

| Option | Outcome |
| --- | --- |
| A new topic | By reading 0.4.0: an undecodable record ends its batch, and is downloaded again at every sync |
| A separate set with its own digests | Old boxes would not forward it, and it needs a second sync protocol |
| Only the name travels, and the text on demand | Fewer packets, but a listed model fails while its author is off |
| The last 8 advertisement slots (chosen) | 0.4.0 stores and forwards any body there |

Only the last was built. Those slots have their own quota, because the topic's quota evicts high slots first, and
a resident's text cannot be recomputed. A box refuses a name when the total is full. A dishonest member,
or two namings at the limit, can still evict names, starting with those of the members that store the most.
A 0.4.0 box has one quota for both kinds, so it drops a name of a member that has over 128 KiB in all, and
downloads it again at each sync.

A box compares its records with two others before it names a text. Otherwise, after losing its disk,
it would reuse an occupied slot and replace its own earlier name.

The operator's removal is the record of a removed published template with the same name. It thereby gets
three copies before its confirmation, and the check for missed templates after a restart.

## Measurements

Simulator, 100 boxes in one radio cell, one seed: `cargo test --workspace --test mesh packets_of_a_naming -- --nocapture`.

| Text | Other names | Packets | On all boxes after |
| --- | --- | --- | --- |
| 300 bytes | 0 | 411 | 0.4 s |
| 7,000 bytes | 1 | 1,620 | 0.75 s |
| 7,000 bytes | 302 | 1,583 | 0.75 s |

From 200 boxes on, a naming shares the packet budget of [record broadcasts](record-broadcast.md). Ten texts of 7 KB, 10 s
apart on 200 simulated boxes, took 31,420 packets as floods and had all arrived 10 s after the last. In batches they took
16,738 packets, and the last arrived after 450 s. The budget won, because a flood delays other households' fetches.

With three real processes of 0.4.0 and three new ones, a name travelled through the old boxes alone. After its removal,
the six sent 4 control packets in 30 s.
