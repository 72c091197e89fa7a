"""Tests that check the promises on real processes, and that test the checkers themselves.

`mesh` and `relay` run the nodes. `load` (through `client`), `operator` and `faults` drive them and fill a `record`.
`checker` runs the `*_checks` modules on it, with the answers of `stand_in` or `reference`, and
`injected_violations` shows that each check can fail. `forgery` makes a member dishonest. The `*_scenarios` modules
replace the random load with fixed steps, and `site_load` and `site_checks` are the counterparts for several zones.
"""
