# Packages, and how they are tested

**Problem.** The unit had never been started by systemd, there was no arm64 package, and the prerequisite
installer had only met a mock of apt-get. Running each for real found these faults:

| Fault | Found by | Fix |
| --- | --- | --- |
| The x86-64 binary died of SIGILL without AVX2 | `qemu-x86_64 -cpu Nehalem` | An error that names the feature, and an `amd64-sse4` package |
| The arm64 package depended on `libgcc-s1-arm64-cross`, which no box has | Reading its control file | Map the cross packages to the target's |
| `systemctl start` returned before the model was loaded, and succeeded without one | Reading the unit against the documented commands | `Type=notify` |
| `chown -R` rewrote every block's inode at each start | Reading the unit | Change only files of another owner |
| The model download failed with an empty cache and a very large `HF_HUB_ETAG_TIMEOUT` | `./kvmesh-dev test` in a new Debian root | Limit the timeout |

## Decisions

- **One package per instruction set.** llama.cpp's run-time dispatch needs shared libraries beside the program,
  which `cargo install` does not install. Dropping AVX2 for all would slow most boxes and change their
  fingerprint. Two binaries in one package would double every build for a minority of boxes.
- **An image is a copy of one prepared card.** A script that edits an image needs root, loop devices and ARM
  emulation on the operator's computer. The invitation and the label go on the FAT boot partition: any computer
  can write it, and the prepared box cannot enrol by accident, which would give every copy one key.
- **No `MemoryMax` in the unit.** The right value depends on the model.

## The systemd test

QEMU with KVM printed nothing for a minute on our VM, so the test uses software emulation. That computes about
3 tokens per second of the real model, and a start takes over two minutes. The lifecycle stages therefore use the
model's first two layers. With one layer every answer was eight newlines, which made equal answers meaningless.
A prompt that fills the context would take too long there, so that RSS is measured natively.

With one layer and a 99-token text, the requester once fetched nothing, with the right answer. The prefill
took about a second, so the fetch was probably not worth its handshake; we did not confirm this. The text now
has 650 tokens.

With 0.3.0 the upgrade stage failed: the test had purged a box without revoking it, so the restarted box had no third one as
its [witness](revocation.md), and fetched nothing. That rule is intended, but `doctor` took the missing status report for a
refusal, and would have advised a new key. It now tells the two apart with an empty push, and the test revokes its purged boxes.

## The arm64 package of 0.6.0

At `7399723`, `scripts/build-deb.sh arm64` on Debian 12 gave a package that needs `libc6 (>= 2.36)`, as Raspberry Pi OS 12 has. It passed
`packaging/tests/test-package.sh PACKAGE qemu-aarch64 -cpu cortex-a53 -L /usr/aarch64-linux-gnu` once, in 27 minutes, with
`KVMESH_TEST_SENTENCE_COUNT=12` and `KVMESH_TEST_TIMEOUT_S=1500`. With the real model, the answer was identical when computed, when 66 of
its 115 prompt tokens were fetched, from the verifier's copy, and after a restart. It has not run on ARM hardware.

## The packages after the operator's log

All ran once, outside the checkout, with release builds of 3629c297, on two shared cores.

| Check | Result |
| --- | --- |
| `test-package.sh` on the Debian package | Passed in 52 s. With SmolLM2, one box computed 659 tokens, another fetched 384 of them, and all three answered alike |
| `cargo install --locked --git file://...` of a clone, then `test-binary.sh` | Passed in 45 s, with 416 tokens fetched. The build reused the dependencies of another target directory |
| `test-mixed-mesh.sh` from 0.7.0 | Passed all 26 checks |
| `test-systemd.sh`, in two virtual machines | `prepare_image`, `check_first_boot` and `check_rollout` passed. `check_mesh` passed. The two stages of transfers and the two of the real model were not completed |

Two earlier runs of the systemd test, with a debug build, found the test's own faults X293 and X294.
