# W551: the replacement of a moved gateway became a zone of one box

**Found** by an independent test, `zones/replacement_gateway_forms_own_zone`. On a second computer, edits exited with 0, while the zone's boxes kept the old text as current.

**Cause.** The new box's only join address was its own, and no other box contacted it. A computer that had created the invitation of every listed member skipped the check for a blank box, also in a linked zone.

**Fix.** An invitation also has the addresses of the zone's former gateways. That exception holds only for a zone that was never linked, and a box of a linked zone that knows no quorum set counts as blank, however many others it lists. See [the design](../gateway-routes.md).

**Cost.** A computer that has never seen a linked zone of one or two boxes needs `--accept-members` once, as in the first zone.

**Test.** `moved_gateway_is_replaced_with_an_earlier_invitation`, `replacement_that_has_not_found_its_zone_confirms_nothing`.
