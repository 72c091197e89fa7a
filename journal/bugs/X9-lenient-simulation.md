# X9: The simulator skipped path discovery and the closure

**Found by** a model that reviewed the changes to tests and checkers.

**How it showed.** Since 081fcc6, routes were free until the history had ended. Since 05b9bb3, every disk started with the invitation's closure, so no box ever spread or downloaded it.

**Fix.** Path discovery applies from the first start. The operator closes the invitation once the founding boxes list each other, as with real processes, and gets one attempt instead of the five before 05b9bb3.

**What it showed.** With `--routing hwmp`, 600 and 1,000 boxes form a mesh and spread the closure (seed 1). Probing the same model found [H33](H33-late-radios-under-hwmp.md) and [H34](H34-revocation-under-hwmp.md).
A power cut under `hwmp-defaults` still ends in a collapse, so the settings of the manual remain required.

Late joiners have 38 KB more to download. Of five saved large cases about joins, `join-path-loses-95-percent` had a revocation after 86 s, and `joining-boxes-resume-behind-slow-relays` a catalog after 83 s.
That build lacked the later fixes for joins, and was not run with the closure on disk.

**Test.** `simulated_mesh_forms_with_path_discovery_and_without_prewritten_records`.
