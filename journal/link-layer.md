# Link-layer retries and aggregation

## Problem

The link model loses 2 % of all frames for good, and sends one frame per turn. Real radios repeat a lost frame and send several at once.
The transport could be tuned to either omission without any test showing it.

## The model

`--link-retries` and `--link-aggregation` of `run` and `simulate`. Both are off by default, so that figures remain comparable.

| Rule | Source in Linux |
| --- | --- |
| A frame gets 7 attempts | `retry_short` in `net/wireless/core.c`. It applies to every frame, because RTS/CTS is off by default |
| An aggregate lasts at most 4,096 µs | `ath_update_max_aggr_framelen` in ath9k's `xmit.c` |
| It has at most 32 subframes | `ATH_AMPDU_SUBFRAME_DEFAULT` in ath9k |

The contention window doubles from 16 slots of 9 µs, as in the standard. The backoff occupies the medium, which is pessimistic. Each subframe is lost by
itself, at its own time. The model omits rate control, which would repeat a frame at a lower rate, and the receiver's reordering, so a repeated subframe can arrive late.
At 2 to 8 Mbps, an aggregate holds one or two full frames.

## Results

`peak-building`, stand-in engine, seeds 1 to 8, on two builds that differ in unrelated changes:

| Link model | TTFT p50 / p95 / p99 (s) | p99 excess | Packets/s | Airtime (s/s) |
| --- | --- | --- | --- | --- |
| Default | 0.82 / 8.80 / 12.17 | 10.95 | 884 | 2.2 |
| Retries and aggregation | 0.80 / 8.61 / 12.43 | 10.95 | 865 | 2.1 |

The tail does not depend on them: the block window ignores loss already, and aggregates are short at these rates. The two options were not measured separately.
