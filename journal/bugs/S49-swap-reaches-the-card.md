# S49: swap could write prompts to the card

The guide purged `dphys-swapfile`, and called zram safe. Raspberry Pi OS Trixie has `rpi-swap` instead, whose default gives zram a backing file on the card. `/proc/swaps` then lists only `/dev/zram0`.

`doctor` now warns of every swap area that is not zram, and of zram with a `backing_dev`. The guide has both systems' commands. The test uses copies of the kernel's files; no Raspberry Pi was tried.

`MemorySwapMax=0` in the unit would need no step, but also forbids zram, which a box with 512 MB may need, and Raspberry Pi OS disables the memory controller by default.
