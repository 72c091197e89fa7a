# P6: Catalogs are late with late radios, under 802.11s, and after a restart with a full cache

**Open, not tried.** Models found these in the simulator. [Path discovery](path-discovery.md) has a prototype that fixed the late radios.

**Test.** `test_known_issue[P6]` covers only 802.11s.
