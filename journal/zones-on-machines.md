# Zones on separate machines

**Question.** On one machine, a killed process keeps its unsynced writes, and only the simulator's model of a disk loses them. The log, the quorum and the gateways have never lost power on a real
file system. Does every confirmed publication and revocation reach every zone, and survive, while real kernels lose unsynced writes, whole zones lose power at once, and the cables are cut?

The smallest cluster for that has three zones, so that a change can take two cables, and four machines in each, so that a power loss takes one of two gateways or a part of a quorum. A thirteenth machine is the operator's.

## Method

`python3 -m bench machines`, with five stand-in boxes on each virtual machine, an MTU of 1,500, 30 Mbps, 5 ms and 1 % loss per machine. For nine minutes, the boxes got 9,000 prompts an hour, and the operator
published a new name every 4 s through four boxes of all three zones, and revoked one box of each zone. Single machines, whole zones and twice the whole site lost power. One zone was cut off for 40 s, then the cable
between the two others for 40 s, and a gateway's machine was paused for 20 s. The zones were made with the guide's commands.

## Results

| | d3afbfa3 |
| --- | --- |
| Power losses of machines; within 2 s after a confirmed publication | 49; 21 |
| Answers; wrong or missing | 1,382; 0 |
| Checks of saved blocks; lost | 17,272; 0 |
| Publications: confirmed; not confirmed | 109; 27 |
| Confirmed publications and revocations that a box lacked at the end | 0 of 6,384 |
| Time until the last running box had a publication, p50 / maximum | 2.8 / 7.1 s |

Each command that was not confirmed named the unreachable zone or box, except three whose box lost power during the request. The script ended those after 100 s, before the command's own timeout of 120 s.
The prompts carried their texts, so this run does not check which version a box inserts.
