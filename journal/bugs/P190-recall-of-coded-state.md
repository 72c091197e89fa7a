# P190: SmolLM2-135M recalled fewer facts with coded state

**Fixed.** The calibration probed each layer with independent noise, but the first layers' rounding errors repeat with each token. [The journal](../recall.md) has the measurements.
`python3 -m bench measure state-quality` covers it, and no test does, because a sample takes half a CPU-hour.
