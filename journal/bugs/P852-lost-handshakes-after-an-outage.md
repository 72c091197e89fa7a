# P852: The first read after an outage could wait 4 s for handshakes that were lost

**Found** by `isolated_box_waits_a_minute_once_and_checks_again_when_it_hears_a_member`, with 200 boxes: the request got `is_template_current: false` after 1.8 s on a healed network. The commit that exposed it was not identified.

**Cause.** The read's last attempts left 30 ms before the outage ended. When the box then learned of a newer set, the read asked all members again. Those requests were queued, because each peer had a handshake younger than 200 ms, and no timer sends a queue.
Their retry was due after 1 s, but the loss timeout had risen from 4 ms to 4 s by then. The likely reason, which the trace does not show, is that later handshakes sent other queued requests, whose time in the queue counted as congestion.

**Wrong guesses.** The read pacer, and a cancelled read. The trace showed neither.

**Fix.** The first packet after 20 s of unanswered initiations ends an outage. The queues are then cleared, and no message waits for an earlier handshake.
Measuring every request from its real transmission would be more general, but changes the congestion control after a power cut, and was not tried. Shorter outages can still delay a read in this way.

**Cost.** At most one more initiation per peer after such an outage. The cleared messages count as lost, as those of the circuit breaker do.

**Test.** That test, unchanged, now waits 107 ms. With the end of the outage at ten phases of the retry interval, the wait was 50 to 507 ms.
