# W871: The first quorum set misses a confirmed withdrawal, and its members are current

**Open.** An independent test found it, and `tests/reproductions/quorum/first_set_misses_withdrawal.py` shows it. Line numbers are those of the tested commit.

- **Kind:** wrong answer. It is what remains of W536, and journal/quorum-evidence.md names it as a limit behind a partition. Boxes that are off suffice.
- **Promise:** LG13 and LG25.
- **Steps:** Six boxes have no set. While three are off, the others confirm a withdrawal, and then stop. The first three start, and the operator runs `quorum update`.
- **Expected:** a withdrawal that is not confirmed, a 404, or `is_template_current: false`.
- **Got:** both commands exit with 0, and all three boxes insert the withdrawn text as current.
- **Repeated:** 3 of 3 runs, and 1 of 1 with 0.8.0. In the control one box with the withdrawal stays on, and all answer with 404.
- **Cause:** any three copies confirm a resident's change without a set (crates/kvmesh-log/src/quorum/tracker.rs:161), and any three boxes can become the first set (`update_set`, crates/kvmesh-net/src/operator/reconfiguration.rs).
- **Remedy:** confirm no name or withdrawal without a set. It would still be saved and spread, with exit status 3, as in a building of two. Or require all but two listed boxes for the first set, which covers only listed boxes.
