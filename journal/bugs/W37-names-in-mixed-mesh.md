# Among boxes of 0.6.0, a restarted box did not wait for missed names

**Found by** a model that tested the fix of [P12](P12-name-after-restart.md): `mesh2/mixed_mesh_withdrawn_name`.

**How it showed.** Of 16 starts, 14 gave a 404 for a confirmed name, and 8 inserted a withdrawn text.

**Cause.** Boxes of 0.6.0 list only published templates, and their reports counted as complete. An empty page, which such a box sends if it has none, also meant equal digests.

**Fix.** Every response of an upgraded box to a check begins with its own membership record, even for equal digests. Any other peer counts only after a full sync.

**Test.** `request_after_a_start_among_boxes_of_0_6_0_waits_for_names_and_withdrawals`, with peers that imitate the response of 0.6.0.

**Cost.** In a mixed mesh, the first request after a start also waits for the missed advertisements, for at most 60 s.
