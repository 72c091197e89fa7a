# "At most 3 peers" omitted link checks

A model found this by reading the plan: with dead peers, one prompt sent packets to all 13 of them.

**Cause.** A failed link check or connection counted only for the first block of its transfer, so each further block tried three more holders.

**Fix.** It counts for every block of the transfer.

**Test.** `lookup_sends_packets_to_at_most_three_dead_holders`, which counts the packets' destinations.

**Cost.** If the three best holders are dead and not yet known to be, the prompt is computed although a fourth is running.

## Use reports and signature requests

**Cause.** Only the fetch counted contacts. After three holders, the same prompt could report to two rendezvous boxes and ask six verifiers and an origin. A copy's text could be requested from four boxes.

**Fix.** One `Lookup` holds a prompt's three contacts, for all its blocks together. Its fetch, use report and signature requests each claim a peer before they send a packet.
A report that finds no free contact is dropped. A box that still lacks a signature starts another lookup, 30 s after it began to ask. A text is requested from at most three boxes.

That later lookup has three contacts of its own. It cannot be avoided: a text must be shared while three of its verifiers are off (P36). A save also still causes a summary delta to
each neighbor, and a change of holders is still reported to the rendezvous box. Both update catalogs, as promise 5 requires.

**Test.** `use_reports_and_signature_requests_share_the_contacts_of_their_prompt`, and the check of X3.

**Cost.** A prompt that tried three holders goes uncounted in its template's demand. Different blocks no longer get three contacts each.
In one simulation each of `faults-building`, the p99 of the first token was 18.7 s before the fixes of P1 and P4, 16.3 s with the first, and 19.8 s with both.
Control traffic was 214, 207 and 201 packets/s. No run had a violation.
