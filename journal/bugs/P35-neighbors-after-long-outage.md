# After an outage of over six hours, boxes kept few neighbors

**Found by** a model that tested 0.6.0 with accelerated clocks: `core/neighbors_after_long_outage`.

**How it showed.** Boxes had one to three of seven neighbors for up to an hour.

**Cause.** A box forgot a neighbor after six hours, and its searches had backed off to an hour.

**Fix.** It asks a dropped neighbor about once a minute for a week, and proposes the link again when that responds.

**Test.** `neighbors_return_soon_after_an_outage_of_eight_hours`.

**Cost.** A box that is gone and not revoked causes 0.4 packets/s for a week.
