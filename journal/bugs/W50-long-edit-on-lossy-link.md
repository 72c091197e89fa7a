# W50: On a lossy link, a running box never got a long edit

**Found by** a model that tested 0.7.0 before its release: `core3/lossy_link_never_gets_edit`.

**How it showed.** At 50 % loss, a box inserted the replaced text of 30 KB for over 240 s, and reported nothing.

**Cause.** One chunk that failed its six attempts discarded the whole download. And only a check after a start noted that a download had failed.

**Fix.** Once a download has a chunk, each other chunk gets four calls while the peer is heard. On an idle channel with evident loss, a call has 30 attempts.
If the records that a periodic comparison found take over 10 s, requests wait for a check, as after a start, and get a 503 if that fails too.

**Test.** `running_box_gets_a_long_edit_over_a_lossy_link`, `running_box_refuses_requests_while_it_cannot_download_an_edit`. With 40 seeds, the 60 KB of the first took over 60 s in four.

**Cost.** A member that lists records and withholds them can delay another box's requests for templates by 10 s each. Two can make it refuse them.

**A gap in the first fix,** found by a model (`mesh4/running_box_ignores_withheld_edit`): the periodic comparison ignored the versions that a restarted peer lists instead of its records.
It reads them too (`running_box_refuses_requests_if_its_only_peer_withholds_an_edit`).

## A running group

**Found by** a model: `tests/known_issues/records/running_group_outdated_text.py`. Behind one link of 30 kbit/s, 24 of 48 answers of six running boxes had a replaced text, 65 to 95 s after two long edits.

**Cause.** Only a box with the whole text told others of an edit. The boxes mostly compared with each other, and their majority ended a check.

**Fix.** The fact of an edit travels ahead of its text (`mesh/edit_notices.rs`). A signature covers a BLAKE3 tree, so the first kilobyte of a record and at most eight hashes prove its header in one datagram, whichever release signed it.
A box fetches that proof at once for a record of 11 KB or more, and otherwise once the download is 10 s late, or 25 s in a large mesh. Late confirmed records that fit a datagram come whole.
It notifies its links and every peer that compares with it, and they fetch the proof too. Requests for that template wait for the text, and get a 503 after 60 s. No member can forge a proof.
A proof expires 240 s after the last evidence of a holder, because an unconfirmed edit can be lost with its box.

**Failed attempts.** Urgent requests for proofs after 10 s made 20 overlapping publications miss their 30 s in a large mesh. Yielding to congestion still took 448 packets per box, above the test's 420. With 25 s it is 385.

**Rejected on paper.** Unproven notices, with which one member could block every template. A second small record for each edit, which would queue behind the text and outlive a lost one.

**Test.** `running_group_behind_a_slow_link_inserts_no_replaced_text` and `pending_edit_blocks_only_its_template_and_only_while_a_box_holds_it`. Both fail if no proof is fetched. The original case had 0 of 48, also at 80 % loss.

**Cost.** Two packets per box for a long or late record, and one per link and comparison while an edit is late. If all holders of an edit vanish during its downloads, its template is refused for up to four minutes.
A member that alone holds an edit can prolong that until the next one. A false notice delays a request by 1 s. Boxes of 0.6.0 neither give nor forward proofs, and neither do boxes whose revocations differ.
