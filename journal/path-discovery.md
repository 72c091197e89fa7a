# 802.11s path discovery

## Problem

The emulator's routes were free. Linux's 802.11s floods a request through the mesh to find a path, and a rough model of
that airtime had nearly doubled the tail of `peak-building`.

## What Linux does

From `net/mac80211/mesh_hwmp.c`, `net/wireless/mesh.c` and `nl80211.c`. The complete files that I read were of old
kernels; `mesh_nolearn` and the limit on the path timeout come from later patches.

- A path expires after 5,000 TU, at most 65,535. It then still carries packets, and its source refreshes it in the
  background. Only 600 s later do packets wait, at most 10 of them.
- Every radio repeats a request, and learns from it the paths to its source and to its transmitter.
- The target replies. In a first discovery, so may any radio that has a path.
- A request is repeated after 100 ms, four times, with a doubling timeout.
- With `mesh_nolearn`, a packet to a direct peer needs no path.

`link/hwmp.rs` sends these frames through the same medium as data. It omits their loss, repeats for a better metric, path
errors, beacons, ARP and the limit on peer links, so it is optimistic. Data has no link-layer retries or aggregation.
Discovery begins after commissioning, with empty path tables.

## Results

Simulator, stand-in engine, 600 boxes.

| `peak-building`, seeds 1 to 4 | p99 excess TTFT (range) | Floods/s | Frames on the air |
| --- | --- | --- | --- |
| `free` | 12.07 s (10.3 to 13.1) | 0 | 1.81 |
| `hwmp`, with the [prescribed settings](../docs/install.md#wi-fi-settings) | 12.07 s (10.8 to 12.8) | 2.9 to 3.7 | 2.69 |

The settings were not measured one by one. Two runs, both of seed 1, ended in congestion collapse:

- **Linux's defaults, `peak-building`.** Control traffic rose to 13,000 packets/s in the first minute of the history,
  and was still 1,800 after 12 minutes, without one block fetched. I stopped the run, so it has no TTFT.
- **The prescribed settings, `faults-building`.** It began when 120 boxes restarted. The run had a mean of 1,121 path
  requests a second, 7,645 violations, and a p99 TTFT of 50 s, against about 21 s with free routes.

The probable cause, not verified: a box without responses surveys random members, and each new destination is a flood.
Congestion control charges such a request as one small packet.
