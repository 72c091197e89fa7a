# W70: A check that timed out let its box insert a replaced text

**Found by** a model, in a review of [W59's fix](W59-unfinished-check.md).

**How it showed.** In the simulator, two coordinators among 204 members report a running check forever, and three boxes that nobody asks hold an edit. A starting box refused requests for 600 s, and then inserted the replaced text without reporting `isolated`.
With honest boxes at 0.03 Mbps, it showed among 600 while the limit was 300 s. With 600 s, 5 of 18 boxes among 800 or 1,000 reached the limit, and had the new text by then.

**Cause.** `finish_check` cleared `is_check_required` after a timeout too, and a box counts as current a minute after its first sync. In a mesh of fewer than 200, the timeout is 60 s.

**Failed attempt.** The limit rose from 300 to 600 s, which only made it rarer.

**Fix.** A check that times out before all members were asked stays required. The next one has ten minutes and uses no coordinators, so a dishonest one cannot block the box permanently. The box of the first case has the new text after 601 s.

**Cost.** A box whose link cannot carry the queries of all members in ten minutes keeps answering 503 for templates.

**Tests.** The two `check_that_times_out_in_a_*_mesh_inserts_no_replaced_text` fail without the fix.

A review named two risks, neither reproduced. In a mesh of two or three, a peer that responds but never delivers its records now causes 503s for as long as that lasts.
And if many checks time out together after a power cut, all those boxes ask all members.
