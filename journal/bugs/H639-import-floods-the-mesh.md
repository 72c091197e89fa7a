# H639: An import of a library floods the mesh

An independent test found it in the simulator, with a template of 1,500 tokens every 3 s.

**How it showed.** 600 boxes sent 2,338 control packets/s, two zones filled a channel, and among 5,000 boxes a command failed with "only 0 of the 8 required quorum members responded".

**Cause.** Nothing limited the rate of publications, and each cost 16 packets per box. A command also read every other zone's whole snapshot several times, over the radio links of its own box.

**Fix.** A command waits for a slot that every zone has granted. A series of new templates follows a pruned tree, their advertisements share batches, and snapshots travel as differences. [The design and its measurements](../publication-pacing.md).

**Cost.** The commands of an import take 35 to 38 s each among 600 boxes. A single edit waits for one more round trip, and at most 1 s.

**Remainder.** Eight publishing boxes can still exceed the packet limit by 8 % (P990). 5,000 boxes, and a whole import of 400 templates, were not run.

**Tests.** `publication_pacing::*`, `commands_in_all_zones_share_one_schedule`, `publication_explains_its_wait_and_an_edit_and_a_removal_overtake_it`, the case `zones/import_waits_in_mixed_site`, and the workload `library-import`.
