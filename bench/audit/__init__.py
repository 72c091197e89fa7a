"""The modules of `audit_promises.py` and `audit_disk.py`.

`mesh` and `relay` run the nodes; `load`, `operator` and `faults` drive them and fill a `record`;
`checker` runs the `*_checks` modules on it; `plants` shows that each check can fail.
"""
