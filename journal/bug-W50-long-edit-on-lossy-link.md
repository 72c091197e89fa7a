# On a lossy link, a running box never got a long edit

**Found by** a model that tested 0.7.0 before its release: `core3/lossy_link_never_gets_edit`.

**How it showed.** At 50 % loss, a box inserted the replaced text of 30 KB for over 240 s, and reported nothing.

**Cause.** One chunk that failed its six attempts discarded the whole download. And only a check after a start noted that a download had failed.

**Fix.** Once a download has a chunk, each other chunk gets four calls while the peer is heard. On an idle channel with evident loss, a call has 30 attempts.
If the records that a periodic comparison found take over 10 s, requests wait for a check, as after a start, and get a 503 if that fails too.

**Test.** `running_box_gets_a_long_edit_over_a_lossy_link`, `running_box_refuses_requests_while_it_cannot_download_an_edit`. With 40 seeds, the 60 KB of the first took over 60 s in four.

**Cost.** A member that lists records and withholds them can delay another box's requests for templates by 10 s each. Two can make it refuse them.

**A gap in the first fix,** found by a model (`mesh4/running_box_ignores_withheld_edit`): the periodic comparison ignored the versions that a restarted peer lists instead of its records.
It reads them too (`running_box_refuses_requests_if_its_only_peer_withholds_an_edit`).

**Open, not tried** (`mesh4/running_group_outdated_text`): six running boxes behind one link of 30 kbit/s still insert a replaced text 65 to 95 s after two long edits. They mostly compare with each other, and their majority ends a check.
A box would have to tell its peers that it is downloading a change, whichever path started the download.
