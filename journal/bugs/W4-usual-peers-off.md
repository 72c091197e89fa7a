# A box whose usual peers were off missed edits

**Found by** a model that tested 0.6.0: `network/edit_during_outage`.

**How it showed.** With half of 60 boxes off, one kept the old text for over 900 s.

**Cause.** Edits traveled only over links, and the ring of links stops at six failures.

**Fix.** The [periodic comparison](W3-missed-records.md) asks members until one responds.

**Test.** `box_whose_neighbors_and_predecessors_are_off_gets_an_edit`.
