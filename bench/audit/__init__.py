"""The modules of `audit_promises.py`, `audit_disk.py` and `audit_pause.py`.

`mesh` and `relay` run the nodes. `load` (through `client`), `operator` and `faults` drive them and fill a `record`.
`checker` runs the `*_checks` modules on it, with the answers of `stand_in` or `reference`, and `plants` shows that each
check can fail.
"""
