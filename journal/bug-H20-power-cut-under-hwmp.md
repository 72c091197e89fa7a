# H20: The mesh does not recover from a power cut under 802.11s

**Open, not tried.** A model found it in the simulator. [Path discovery](path-discovery.md) has the cause: each new destination floods the mesh, which then delivers no response.

**To try.** A sampling rate that falls while a box hears others and gets no response, and spreading the first contact with the successor.

**Test.** `test_known_issue[H20]` simulates the power cut and 90 s after the start. It shows the late catalogs, not whether the mesh would recover later.
