# P80: A current box refused templates beside an outdated peer with many of them

**Found** by a model that read the fix of [W26](W26-one-restarted-peer.md), and reproduced in a simulation with 240 templates.

**Cause.** Each periodic comparison took a withheld listing of several pages for a missing change, so requests waited and got a 503.

**Fix.** The comparison reads the later pages itself.

**Test.** `outdated_peer_with_many_withheld_templates_delays_no_later_request` failed without the fix.
