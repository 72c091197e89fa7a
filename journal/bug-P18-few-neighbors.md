# P18: A slow or just restarted box stays with few neighbors

**Open, not tried.** A model saw it in [an audit](audit.md#first-pass-of-060). The cause is unknown, and no test reproduces it yet.
