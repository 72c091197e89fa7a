# P58: An outage of all radios congests a running mesh under 802.11s

**Open.** A model found it in the simulator, while it varied the case of [H33](bug-H33-late-radios-under-hwmp.md).

**How it shows.** The radios of 600 running boxes were off for 10 s. Under `--routing hwmp`, the mesh still delivered next to nothing when the run was stopped 200 s later (seed 1).
With free routes, it sent 6,400 packets/s during an outage of a minute, and recovered within 20 s of its end. 0.6.0 was not run, but has no periodic comparison.

**Cause.** A box whose periodic comparison is unanswered asks a random neighbor every second, up to ten successors a second, and later a random member every 2 s. A box whose links fail samples all members.
Only a starting box [paces such requests](bug-H20-power-cut-under-hwmp.md).

**Failed attempt.** An isolated box asked no further successors. That cut the traffic to about 1,500 packets/s. The mesh recovered from an outage of 60 s, but not from that of 10 s. It would also leave scattered boxes uninformed.

**To try.** Returning a running box to the bursts and the pacing of a start once it has heard nobody for some seconds. That delays records to a box without reachable neighbors by up to 12 s, for which the 30 s after a reconnection have no room.

**Test.** `known_issue_path_discovery_is_paced_after_an_outage_of_all_radios`.
