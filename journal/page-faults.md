# What the pages say when something is wrong

A model found these faults in Chromium, by killing, revoking and reconfiguring boxes. Each has a test in `tests/test_dashboard.py`, which fails on 0.7.0.

| Fault | Cause | Fix |
| --- | --- | --- |
| "Yes" for a neighbor that never answered | Reachable only means that no request has timed out since the start | The column shows the age of the last datagram, or that none has come |
| A revoked box "catches up by itself" | Other boxes tell it nothing, and only `doctor` probed them | A box that reaches nobody runs that probe while its status is viewed, at most once a minute |
| "0 of 2" and "Same model: No" with sharing off | Such a box hides its cache, and declares a random fingerprint | Both are unknown. So is the cache of a box that does not answer |
| A reload changed the template | The default was the first name in the list | The browser stores the selection. A bare model that nobody selected still yields to the first template |
| Old figures after a failed refresh | The whole view stayed visible for the sake of an answer | Only the section with the answers stays |
| A half answer looked complete | The error named only the connection | Any error after the first word labels the answer |
| A failed naming advised a command | The page showed the command's message | The page words `unconfirmed` itself, and other messages mention no command |
| Overflow at 390 px | Labels and names have no spaces | They wrap anywhere. The report's tables scroll |

**The probe.** A timer would make every box probe its neighbors after a power cut, so only a view starts it. A box with sharing off must not reveal a view, so it never
probes by itself, and its message points to `doctor`. The page of a running box names its revocation after about 40 s, because its next comparison must time out first.

**Limit.** The test of the naming supplies the box's response, because a box waits a minute for the quorum.
