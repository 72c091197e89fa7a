# P81: A box that reconnects only to a few distant members finds them late

A model found it in the simulator, while it measured the cost of the [circuit breaker](P58-outage-of-all-radios.md). The last section has the present rule.

**How it showed.** Ten of 200 boxes were cut off during an edit, and then reached only ten distant members. 30 s later, seven lacked the edit, and answered with the replaced text.
Meshes of 100, which have no breaker, had the same fault. Running boxes whose addresses had all changed took minutes to find the one that had kept its own.

**Cause.** A box that receives nothing pings its nearest neighbors, but few other members.

**Fix** (`mesh/member_search.rs`). A box that has reached no member for 50 s, and heard no neighbor for 30 s, pings all members up to three times, at 320 a second, in three cases:

- A request needs a template. It waits for the search, and then for the box to catch up.
- The source address of its route to the members has changed. 200 renumbered boxes listed all new addresses after 105 s.
- Its sharing is off, so that no request may cause a packet. It then searches every 20 s.

Two changes keep those searches from flooding an 802.11s mesh. After a trip of 20 s, the breaker drops distant messages for another 1.5 s, in which the other boxes hear a neighbor.
And the timed sweeps begin after about 30 minutes instead of 8.

After 400 s of interference, with 1,500 requests an hour and Linux's limit of 64 queued discoveries, the catalogs of 600 boxes were current in 34 s. With the earlier timed sweeps and no searches, the channel was still full after 200 s.

**Why the rest stays.** To find one member within 30 s, a box must ping all of them. It cannot tell its own outage from one of all boxes, in which 600 such searches ask for 600 floods a second, of the 70 that fill the channel.
A search by the holders of an edit would ping every dead box from every running one.

**Failed attempts.** 802.11s, one run each. Interference was a packet filter that drops everything while the radios stay on.

| Attempt | Result |
| --- | --- |
| Every tripped box pings all members every 12 s | After 60 s of interference, the catalogs of 200 boxes took 97 s instead of 3. Those of 600 took 340 s instead of 15, even with Linux's limit of 64 queued discoveries |
| The same from 40 s of silence on | 60 s among 200 boxes |
| A search in three bursts | The relays' queues dropped all pings to the one reachable member |
| Searches for requests, beside the earlier timed sweeps | After 300 s of interference, 600 boxes still filled the channel 200 s later. A third of the random probes changed nothing |

**Cost.** A request to a box that stays isolated waits 2 s among 100 members and 7 s among 600, unless a search began in the last 20 s. If the box finds just one member, its check can take the whole 60 s.
Without requests, an address change or an answered probe, a box finds a lone member after 15 to 45 minutes instead of 4 to 12.

Under 802.11s, searches make [late catalogs after an outage](P95-requests-delay-path-discovery.md) more frequent.

**Tests.** The four in `mesh/reconnection.rs` failed without the searches. No test covers the two changes against floods. `known_issue_box_that_reconnects_to_a_few_distant_members_gets_an_edit` shows the rest.

## With a fixed quorum

The search for a request, and that of a box with sharing off, are deleted. The one after an address change stays.

A box that has noticed an outage is not current until it has [read the quorum](../quorum-reads.md), and each response says so. A request asks the 15 members despite the circuit breaker, and one reachable holder among them delivers the edit.
With sharing off, the box asks them every 20 s. A box that reaches only a few distant boxes outside the quorum still gets changes late, for the reason above, but never passes a replaced text off as current.

**Tests.** `box_that_reconnects_to_a_few_distant_members_inserts_no_replaced_text_unmarked` has the scenario of the known issue. `mesh/reconnection.rs` has the others.

## Streams without usage

An OpenAI stream had the `kvmesh` object only with `include_usage`, so most streaming clients could not learn that the box was not current. The `finish_reason` chunk of such a response now has it, as for `prompt_changes`. A chunk of its own would have no choice, which breaks clients that read `choices[0]`.

**Test.** `stream_without_usage_says_that_its_box_is_not_current`.
