# L510: an earlier command undid a confirmed `zone remove`

**Found** by an independent test, `zones/earlier_entry_undoes_removal`. A revocation in a zone without its cable had signed an entry of the directory. After the reconnection the removed zone was linked again, and got later texts.

**Cause.** The merge of concurrent entries skipped removals, and took the gateways from the entry with the higher ID.

**Fix.** A removal beats concurrent entries, and a link from before it does not link the restored zone. Gateways are merged against the entries' common ancestor. A repeated command signs a successor of concurrent entries. See [the design](../site-confirmation.md).

**Cost.** A zone whose removal 0.8.0 had undone is removed by the upgrade, unless its entry has changed since.

**Test.** `concurrent_entry_does_not_undo_a_removal_or_link_the_restored_zone`, `concurrent_entry_does_not_undo_a_change_of_gateways`.
