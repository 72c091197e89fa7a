# W59: A starting box of a large mesh inserted a replaced text before it had asked the holders

**Found by** a model, in the simulator: three of 204 or 600 boxes hold an edit, three start on slow links, and all others are off.

**How it showed.** Among 204, a request got the replaced text in all six seeds at 0.2, 0.1 and 0.03 Mbps, and in none at 0.5 Mbps.

**Cause.** A request got the box's text after 60 s even if its check was unfinished. And silent members give no sign of congestion, so the queries probably overflowed the link, and running holders looked dead.

**Fix.** While no query gets a response, a large mesh's check waits for a running peer's response after every eight. A request gets a 503 after 60 s unless all members were asked, three peers are current, or the box is isolated.
Coordinators report that they have asked all. Such a check may take 600 s, and the box does not count as caught up meanwhile.

**Failed attempts.** The refusal alone changed none of those seeds. Accepting only a coordinator's check that began after the box's start refused requests after staggered starts.

**Test.** `queries_of_silent_members_do_not_overflow_a_slow_link` and `request_is_refused_while_its_check_has_yet_to_ask_all_members`. Both fail without the fix.

**Cost.** Two packets per eight unanswered queries. On very slow links, or if a dishonest coordinator stalls, a starting box refuses templates for minutes.

**Not settled.** A holder that loses all its queries still looks dead. With the refusal alone, that gave replaced texts among 600 boxes at 0.5 Mbps and 70 % loss. With the whole fix, that case and the same at 0.03 Mbps without loss ran with three seeds each:
4 of 18 boxes inserted the replaced text, all while they reported `isolated`, and the others refused requests for up to nine minutes.
Among 204 at 2 Mbps and 70 % loss, eight seeds passed.

## A regression on lossy links

**Found by** a model, on real processes: at 40 % loss, two or three of four starting boxes among 204 refused a current template.

**Cause.** A lost probe was repeated only after a second or more, and stalled the check although the link was idle.

**Fix.** A probe is repeated after twice the last one's round trip. That alone made 4 of 12 seeds at 0.03 Mbps count as isolated, because comparisons timed out behind the queries.
The periodic comparison now accepts late responses during a check, which prevents that. One run among 600 boxes needed 391 s and got the replaced text when its check timed out, so the limit rose from 300 to 600 s.

**Failed attempts.** A fixed interval of 100 ms congested the slow links. Counting a probe's response as a contact left five of nine boxes isolated among 600.

**Test.** `few_starting_boxes_of_a_large_mesh_accept_requests_at_40_percent_loss`, which fails without the fix.

**Result.** At 0.03 Mbps, no box inserted the replaced text in 3 seeds among 600 boxes, or in 11 of 12 among 204; the twelfth still refused requests at the test's limit of 360 s. Among 600, refusals lasted up to 530 s.
A check that cannot ask all members within 600 s still ends, so that one dishonest coordinator cannot block a box permanently.
