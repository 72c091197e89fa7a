# Dot-product kernels on ARM

**Problem.** `llama-cpp-sys-2` compiles llama.cpp for ARMv8.0, which a Raspberry Pi 3, 4 and Zero 2 W need. A Pi 5 also has
SDOT, which multiplies 16 pairs of bytes in one instruction. Matrix products with Q8_0 weights are most of a prefill.

| Option | Result |
| --- | --- |
| llama.cpp's run-time dispatch | Needs shared libraries beside the program. Its SDOT kernels add in another order, so a Pi 5 would lose its cache and stop sharing with a Pi 4. In an earlier study their results also depended on the batch size. Not built |
| A second package for ARMv8.2 | The same two faults, and one more choice for the operator. Not built |
| **An own SDOT kernel with the ARMv8.0 kernel's results** | Chosen: one package, one fingerprint, no upgrade step |

The ARMv8.0 kernel converts four integer sums per block to floating point, and so does SDOT, but over other bytes. Two
interleaving instructions per block make the sums equal. A tile of 4 rows and 4 tokens shares them, and the loads.

| Instructions in the inner loop, per block of 32 products | Prefill | Generation |
| --- | --- | --- |
| llama.cpp, ARMv8.0 (GCC 12) | 26 | 26 |
| SDOT (Rust 1.95) | 11.9 | 16 |

These are counts from the disassembly. **No time was measured, because we have no ARM hardware.** llama.cpp's own SDOT
kernel has about a fifth of the ARMv8.0 kernel's instructions; we give up half of that gain for the common fingerprint.

- My first version fused each multiplication with its addition, as I expected the C compiler to do. GCC 12 does not, and the
  comparison that now runs at the first product switched the kernel off. With a compiler that fuses, a box is slower, not wrong.
- The linker's `--wrap` routes `llamafile_sgemm` to the kernel, so llama.cpp needs no patch. ggml's table of row kernels is
  read-only, and its extra buffer types are a private C++ interface.
- Other weight types, row counts that are no multiple of 4 and odd block counts use llama.cpp's kernels.

`scripts/test-aarch64.sh` runs the identity tests as a Cortex-A53 and as a Cortex-A76, and compares the real model's fingerprint.
