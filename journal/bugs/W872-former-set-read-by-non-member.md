# W872: A box that returns with a former quorum inserts a replaced text as current

**Open.** An independent test found it, and `tests/reproductions/quorum/former_set_read_by_non_member.py` shows it. Line numbers are those of the tested commit.

- **Kind:** wrong answer (transient). It is what remains of W404, and journal/quorum-evidence.md names it.
- **Promise:** LG13 and LG19. All links work, so LG12's exception does not apply.
- **Steps:** The five members and a sixth box are off. The operator runs `quorum recover` through three other boxes, and confirms an edit. The six start together, and the sixth gets requests.
- **Expected:** the new text, or `is_template_current: false`.
- **Got:** 1 to 8 answers with the replaced text as current, until 0.3 to 1.3 s after the start.
- **Repeated:** 3 of 3 runs, and 1 of 1 with 0.8.0. In the control the five members get the requests, and no answer has the old text.
- **Cause:** only a member's own read asks boxes outside the set (crates/kvmesh-net/src/log/quorum/driver.rs:251), and a member responds to others before that read.
- **Remedy:** let a started member ask its two other boxes before it first counts for another box's read. That adds requests on at most 15 boxes, and one round trip.
