# L24: A closure lost a relabeling, and froze the box's address

**Found** by a model that tested 0.6.0, with `upgrade/relabel_with_closed_invitation`.

**Cause.** `relabel` overwrote the admitted certificate. If the new invitation was closed without the box, it could publish no membership record any more.

**Fix.** The box keeps its former certificates, and returns to one that is admitted. `relabel` works offline and cannot know of the closure, so `doctor` reports that the label is not in effect.
A closure that omits a box whose new certificate has already spread still expels it, and `doctor` reports that.

**Test.** `box_returns_to_its_former_label_if_a_closure_omits_its_relabeling`.

**Cost.** None.
