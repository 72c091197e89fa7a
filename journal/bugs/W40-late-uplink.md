# Boxes that started behind a late uplink confirmed each other's old text

**Found by** a model, as a suspicion from reading, and reproduced in the simulator.

**How it showed.** Boxes that had missed an edit started seconds before their path to the others, and inserted the replaced text. So did a restarted box whose only reachable peer had missed the edit (W42).

**Cause.** A check succeeded once any member had responded and the queries of all others had failed, which takes a second.

**Fix.** Any three silent members can be all the holders of a change. While there are three, the check keeps querying them, four a second, until 60 s after the start or the outage.
It does not wait after a short pause of a current box, or once three current peers have responded: those boxes are running, and answer without a check themselves.

**A gap in the first fix,** found by a model (`mesh4/two_peers_end_late_uplink_wait`): two coordinators that were current or ran 0.6.0 ended the wait. A box applies the rule to its own sample too
(`two_outdated_coordinators_do_not_end_the_wait_for_a_late_uplink`).

**Rejected on paper.** Waiting only without a majority, which fails for four of seven boxes.

**Test.** `boxes_that_start_behind_a_late_uplink_wait_for_it`, `restarted_box_whose_only_peer_missed_an_edit_waits_for_the_others`, `members_that_stay_off_delay_requests_only_in_the_minute_after_a_start`.

**Cost.** After a power cut from which three boxes do not return, requests for templates wait until a minute after the start.
