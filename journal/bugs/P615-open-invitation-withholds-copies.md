# P615: While a second invitation is open, admitted boxes' copies of marked texts are in no catalog

**Open.** An independent test found it, and `tests/reproductions/catalogs/open_invitation_withholds_copies.py` shows it. Line numbers are those of the tested commit.

**Kind:** other promise, without any fault. It costs misses, never an answer.

**Promise:** "While the mesh is connected, new blocks appear in neighbors' catalogs within 30 seconds" (the brief). The manual excuses only the signatures of an open invitation's own boxes, and "a new building" (docs/operator-guide.md, section 4).

**Steps:** form a mesh of six, and close its invitation. Enrol 18 more boxes with a second one, and leave it open, as during the installation of another wing. Use eight marked texts on an admitted box.

**Expected:** the copies that the six admitted boxes save enter the catalogs, because two admitted boxes have signed each text.

**Got:** for about half of the texts, up to four of the six admitted boxes have saved a copy that they neither advertise nor serve, for over 240 s. In the run in which the invitation was then closed, all were served within 45 s.

**Repeated:** in 4 of 5 runs (7 of 8, 0 of 4, 4 of 8, 4 of 8 and 3 of 8 texts). The control, in which the second invitation is closed, passed 2 of 2.

**Cause:** rendezvous boxes and advertisers are ranked among all members (`select_advertisers`, crates/kvmesh-node/src/trust/mod.rs:233; crates/kvmesh-node/src/demand/rendezvous/client.rs:62), and only verifiers among the admitted ones. An unadmitted rendezvous box advertises the text with its own signature (crates/kvmesh-node/src/demand/advertiser/mod.rs:52), which does not count. The admitted verifier's advertisement is ignored unless it ranks among the first three of all (crates/kvmesh-node/src/demand/advertisements.rs:293-300), and a box keeps only the latest one (line 165). A box that copies the text asks no verifier, because the advertisement has a signature (`copy_template` in crates/kvmesh-node/src/placement/planner.rs).

**Same mistake:** by the code, the copies also stay withheld if the closure expels that advertiser.

**Remedy:** apply the signatures of every advertisement of a template, and prefer one whose signer counts.
