# P82: Some signatures are still late

**Open.** After [P75's fix](bug-P75-withheld-blocks-stay-unsigned.md), the fuzzer's `signature_delay` fails in the small seeds 7331, 7372, 20009, 21153, 22915, 23352, 23602, 23913, 24763 and 25694.
The last eight are from a run of 6,000. Blocks were withheld for 37 to 131 s of idle time, some until the check's end.

None was traced. Earlier failures of this check were partly [its own mistakes](bug-X15-unbounded-signature-delay.md).

**Test.** `simulator/late_signature.case.jsonl`, which is seed 7331.
