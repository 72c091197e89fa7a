# X160: an estate of 5,000 boxes could not be simulated

**Fixed.** `kvmesh-lab simulate` stopped with "identity/credentials: the disk did not respond within 4s". Each zone has a virtual clock, which starts at the real time of its creation.
The lab saved the credentials on its own clock, which was created later, so each disk stayed busy for the difference. With two zones that was below the timeout. It now saves them in their zone.
No test covers this, because the difference is real time.
