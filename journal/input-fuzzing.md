# Fuzzing inputs, and their limits

## Problem

No parser had been fuzzed. Binary formats are all postcard, so fuzzing `decode::<T>` would test a
library. The risk is in the code that acts on a well-formed message with unexpected values, behind
encryption, signatures and protocol state.

## Options

| Option | Outcome |
| --- | --- |
| One target per message type | Not built: about 35 private types would be exported and mirrored, without the state that they act on |
| Mutate UDP payloads (`packets`) | Kept, but authentication stops nearly every mutant. 5 to 6 runs/s |
| A member sends arbitrary bytes (`member_traffic`) | Kept. 100 to 140 runs/s and 20,000 edges, but it sends no responses |
| Mutate the input of `codec::decode` in a simulated mesh (`messages`) | Chosen as the main target. 32,000 edges and all types, with one hook behind a feature. 8 to 13 runs/s with a flat profile, so its mutator adds up to 23 rules at once |

With hit counts as features, nearly every run of `messages` was new. Its corpus grew to 3,000 inputs,
and two timed runs only replayed it, which showed as an identical execution count. With edges alone,
600 s from the seeds reach 33,080 edges, against 32,700 for all earlier runs together. It also mutates
files after their checksum, which no disk fault can do.

After the first 20 minutes, the corpora covered these shares of lines (`llvm-cov`): core 95 %, net 93 %,
node 91 %, the API and answer parsers 91 %, llama 88 %, store 87 %. The gaps led to `stored_files`, and to
grants and query strings as inputs. `config set` got a target later. The operator's history files
are plain `serde_json` and have none.

cargo-fuzz did not install without `--locked` on this toolchain. Its flags work on stable, so
`fuzz/run` passes them through a wrapper for the workspace's crates. That reuses the dependencies'
build, and edge counts cover our code and the generic code that it instantiates. It also means that
minijinja, llguidance and llama.cpp give the fuzzer no feedback. There is no AddressSanitizer.

## Findings

| Found by | Defect | Fix |
| --- | --- | --- |
| `chat_template`, 6,551 runs | `tojson(indent=999999999994)` aborted on allocation | The indent is at most 16 |
| `state_layout`, 372,542 runs | Division by zero for a tensor without channels | The layout is refused |
| `messages`, about 600 runs | Overflow when a stored use is later than the prompt count | Such a state file is discarded |
| Reading | A workload's `instructions` could concatenate gigabytes | Checked before concatenation |
| Test at the limit | A header just above 64 KiB passed: hyper checks `max_buf_size` only for an incomplete header | `max_header_size` |
| Large requests to a real model | A chain of 20,000 `$ref`s overflowed the engine's stack and ended the process | 256 levels |
| The same | 1 MiB of `[[0],[0],...]` raised the RSS from 300 to 465 MB | 50,000 values, counted before parsing |
| The same | A 128 KB pattern: 491 MB. A 2.7 KB schema whose `$ref`s have siblings: 1,106 MB and 7.8 s | An estimate of the expanded size |
| Reading | 256 connections could each buffer 1 MiB | 32 MiB in all |

The worst defects came from requests written by hand. 154,600 runs of `real_json_schema` found none of
them: inputs have at most 4 KB, and the compiler is not instrumented. No message from a member caused a
panic or a wrong answer.

## Bounding a schema

The first guess was that limits on bytes, values and patterns suffice. They do not, because llguidance
copies a definition for every `$ref` with siblings and counts only the intersections. It has no option
for this. A trial compilation in a forked process would be a true bound, but forking a threaded
process without `exec` is unsafe, and it doubles the compile time. So the API estimates the expansion.
With one node per property, the worst accepted probe took 210 MB above the idle 296 MB; with 17, 42 MB
and 2 s. This is an estimate, checked on about 20 shapes. It does not model a nested `$id`.
