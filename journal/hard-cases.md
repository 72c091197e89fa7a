# The hard cases

## Questions for a separate machine

A simulation of 5,000 boxes needs about 44 GB, and idle cores for half an hour. The smallest machine for that has 16 vCPUs and 64 GB.

- Does a paced import through ten zones fail a command, or fill a channel, at full size (H639)?
- Does `large-site-faults` keep a p99 excess under 1 s?
