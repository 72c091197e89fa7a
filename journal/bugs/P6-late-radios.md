# P6: Catalogs were late with late radios, and under 802.11s

**Found by** models, in the simulator.

**How it showed.** 600 boxes whose packets were lost for the first 12 s after a power cut sent 2,339 packets/s over five minutes, and the run had 42 violations (seed 1).

**Cause.** When the radios came up, every box was asking 40 distant members per round. The relays' queues filled, and the handshakes of the summaries timed out behind them.

**Fix.** That of [H20](H20-power-cut-under-hwmp.md), which also has the test and the cost: a starting box samples only its nearest neighbors at first, and paces its other first contacts.
