# 802.11s path discovery

## Problem

The emulator's routes were free. Linux's 802.11s floods a request through the mesh to find a path, and a rough model of
that airtime had nearly doubled the tail of `peak-building`.

## What Linux does

From `net/mac80211/mesh_hwmp.c`, `net/wireless/mesh.c` and `nl80211.c`. I first read old
kernels, and later compared `mesh_hwmp.c` of 6.18.

- A path expires after 5,000 TU, at most 65,535. It then still carries packets, and its source refreshes it in the
  background. Only 600 s later do packets wait, at most 10 of them.
- Every radio repeats a request, and learns from it the paths to its source and to its transmitter.
- The target replies. In a first discovery, so may any radio that has a path.
- A request is repeated after 100 ms, four times, with a doubling timeout.
- A radio originates at most one request per `mesh_hwmp_preq_min_interval`, by default 10 TU.
- With `mesh_nolearn`, a packet to a direct peer needs no path.

`link/hwmp.rs` sends these frames through the same medium as data. It omits their loss, repeats for a better metric, path
errors, beacons, ARP and the limit on peer links, so it is optimistic. It also omits the limit of 64 queued requests.
[Retries and aggregation](link-layer.md) are separate options. Discovery begins with empty path tables, and
a radio that loses power forgets its paths.

## Results of 0.5.0

Simulator, stand-in engine, 600 boxes. Discovery then began before the history.

| `peak-building`, seeds 1 to 4 | p99 excess TTFT (range) | Floods/s | Frames on the air |
| --- | --- | --- | --- |
| `free` | 12.07 s (10.3 to 13.1) | 0 | 1.81 |
| `hwmp`, with the settings of that release | 12.07 s (10.8 to 12.8) | 2.9 to 3.7 | 2.69 |

The settings were not measured one by one. Two runs, both of seed 1, ended in congestion collapse:

- **Linux's defaults, `peak-building`.** Control traffic rose to 13,000 packets/s in the first minute of the history,
  and was still 1,800 after 12 minutes, without one block fetched. I stopped the run, so it has no TTFT.
- **The prescribed settings, `faults-building`.** It began when 120 boxes restarted. The run had a mean of 1,121 path
  requests a second, 7,645 violations, and a p99 TTFT of 50 s, against about 21 s with free routes.

## The collapse

A log of each discovery's first packet showed the cause: up to 4,000 comparisons of revocations a second, each with a new destination. A flood takes about 14 ms of
every neighborhood's airtime, so about 70 a second fill the channel, and path frames go first. A box without responses asks up to 40 random members every 1.5 s. It cannot
tell a flooded channel from a partition, and across a partition it must find the one reachable member within the revocation deadline. So a limit in the transport would break
that deadline on every mesh, and I tried the radios' own settings instead.

| Settings, `faults-building` | Seeds | Collapsed | p99 excess (s) | Floods/s | `peak-building`: p99 excess, floods/s |
| --- | --- | --- | --- | --- | --- |
| `free` | 1 to 8 | 0 | 17.7 | 0 | 11.3, 0 |
| Those of 0.5.0 | 1, 2 | 2 | 42.0 | 1,160 | 11.7, 4 |
| One request per 500 TU | 1, 2 | 1 | 28.2 | 10 and 421 | |
| **Per 1,000 TU** | 1 to 8 | 0 | 18.8 | about 10 | 11.7, 4 |
| Per 2,000 TU | 1, 2 | 0, one late catalog | 18.8 | 10 | 11.7, and three late catalogs |
| Every radio a root, which floods every 65 s | 1 to 8 | 0 | 18.1 | 10 | 12.1, 9.3 |

With the limit, floods still get through, and each teaches all radios the path to its source, so the demand ends. Roots need no discovery at all, but take an
eighth of the airtime even when the mesh is idle, and radios that boot together would flood together. That variant was 12 lines in the link model, and was not committed.
The margin of 1,000 TU is a factor of two at most. With it, two seeds each of `house-update` and `scale` had no violation, `stampede` had 2 late catalogs, and `cold-start` 29.

In 0.6.0, discovery started after the history, so that a collapsed run ended in about 15 minutes. That [hid](bugs/X9-lenient-simulation.md) the collapse of Linux's defaults on `peak-building`, which began with the
history's publication, when every box pushed to its distant successor.

## Results now

Commit `bcbd64f`, seeds 101 to 116 unless stated. p99 excess TTFT in seconds with the range of the seeds, and floods per second.

| Routing | `peak-building` | Floods/s | `faults-building` | Floods/s |
| --- | --- | --- | --- | --- |
| `free` | 11.6 (9.6 to 13.3) | 0 | 16.4 (14.0 to 20.0) | 0 |
| `hwmp` | 11.8 (9.6 to 13.9) | 3.3 to 6.0 | 17.6 (15.0 to 21.1) | 9.5 to 11.1 |
| `hwmp-defaults` | 12.1 (seeds 101 to 108) | 4.2 to 7.6 | 50.3 (seed 1, an earlier build) | 4,659 |

Only the last run had violations: 9,590 late catalogs.

## What collapsed in 0.6.0

[The fix](bugs/H20-power-cut-under-hwmp.md) came in 0.7.0.

After a power cut of all 600 boxes, each asks its successor at once, and those floods block the channel for about 9 s. Control traffic then stayed above 10,000 packets/s
for the 200 to 300 s that I simulated, with either interval and with roots. Two thirds were record messages, and the rest summaries.

Free routes have a milder form, if the radios deliver nothing for the first 12 s after the start. Two prototypes in the peer sampling, on two seeds:

| Prototype | Free routes: control packets/s over 5 minutes | Late catalogs | `hwmp` |
| --- | --- | --- | --- |
| None | 2,420 and 2,370 | 22 and 11 | Collapses |
| Halve the window under congestion | 1,520 and 1,500 | 17 and 9 | Collapses |
| Ask only neighbors for the first 25 ms per member | 510 and 480 | 0 | Collapses |

The second is worth building, but delays a box whose neighbors are all dead by 15 s of the 60 s that a revocation may take. Spreading the first contact with the successor
would remove the trigger under `hwmp`, and was not tried, because that contact is what brings a revocation that a whole neighborhood missed.
