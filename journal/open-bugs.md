# Open bugs without a row of their own in the README

Most have no test that is expected to fail. [bugs/](bugs/) has a file for those that have had an attempt.

## What recent fixes have left

| ID | Remainder |
| --- | --- |
| W743 | Another computer's failed edit still beats a repeated publication, if the repeating computer signed that version itself |
| P110 | Two unconfirmed stagings of a new name survive its first publication |
| W78 | If a started box's read takes over 1.8 s, a request for the default model name omits a template of that name, flagged as not current |
| W402 | With blank cards in two of three boxes and the third cut off, a confirmed template gets a 503 |
| W1060 | If all boxes of a zone that is cut off start together, they call a replaced text current for 15 minutes |
| W406 | A box other than the author, on an old card, can spread a withdrawn name |
| W526 | JSON mode's forced `{` can return only the first of several records. A profile lowers one six-tool client's right calls from 265 to 231 of 360 ([measurements](output-rule.md)) |
| P428 | About 12 % of Home Assistant's commands get a 400 with the default model |
| H556 | With 6 MB of texts and 15 to 17 clients, a box keeps 8 to 10 MB of 427 free, and 13 MB before the new preemption. That is without 1,200 members or a full library of marked texts. Registering a text still tokenizes on the async thread |
| H566, H567 | A restarting box of 0.8.0 renews the wait for a lost text. A dead box that returns can spread its unfinished proposal |
| S411 | A box that claims protocol version 2 keeps receipts off for its zone |
| S585 | A withdrawn text stays shared if its file is unreadable from the withdrawal until a restart |
| W931, W932 | In a format, `"Yes, tomorrow"` still becomes `true`. `"Cal"` becomes `"cal"`, and a tool's own description is not read for units |
| W531 | One zero-filled sector within a matrix is missed |
| H880, P883 | A box without its own model switches only after a restart. One that restarts more often than `--wave-time` can miss a rollout that keeps the fingerprint |
| H950 | A lead. Two server tests in which a box starts beside paused peers each timed out once under heavy load, after the peers had resumed. 400 further runs of both passed |

## Known from 0.8.0

The figures are those of 0.8.0, and were not measured again.

| ID | Bug |
| --- | --- |
| H408 | 600 boxes whose links each lose 25 %, without link-layer retransmissions, do not all join through one address. That is [outside the promise](bugs/H408-mesh-on-links-that-lose-a-quarter.md) |
| S412 | Two dishonest members make a restarted box use an older template until its next sync, or refuse requests. One suffices for a refusal in the first one to ten minutes after a start |
| S27 | Boxes that all missed a revocation, and reach no box that has it, serve the revoked box. So does another zone's gateway whose directory still lists it |
| S413 | Remainder. Under the 802.11s model, a revocation takes 62 s among 600 boxes, against the promised 60 s. It took 178 s before [the backpressure](backpressure.md) |
| S414 | A box with an old or empty disk sends a revoked box later log entries, whose hashes of texts and names can confirm a guess. The guarantee said "receives nothing" until an audit failed on this |
| S415 | Names' entries have no total limit, so the 1,500 boxes of an open invitation can take about 100 MB of each box's memory (an estimate), and 320 KiB of flash each. A 512 MB box has about 44 MB available. The guarantee says that no member can exhaust another's memory or flash |
| S161 | Remainder. Until the first closure, the holder of the invitation gets quorum seats in proportion to its boxes. It can block every change, and give restarted boxes old texts |
| S48 | Remainder. `http.plain_networks` defaults to all networks, so a box that listens on the network accepts its API key and prompts in plain HTTP through neighbors' relays. Only `doctor` warns |
| S416 | An enrolled box that knows the office box's API key can pass for it in a command's TLS proof |
| S135 | Remainder. A box that lacks the template reports its use at the first token, whose time depends on the household's tools. The threat model says that nothing shows them |
| S417 | With `mesh.sharing=false`, the time of a rollout's restart depends on running answers, hidden only statistically. The threat model says that such a box sends nothing that depends on a prompt |
| S3 | Remainder, removed from the README. A relabeled box that 0.6.0 or earlier expelled, and that returns before the first command reaches nine in ten members, is a member again until it is revoked |
| S29 | Remainder. A recorded handshake can be replayed once after each restart of its receiver, which interrupts a session, counts a use again, or outdates a catalog for 80 s |
| S50 | Remainder. A prepared card that boots again before it is copied gives all copies one SSH host key, which any resident can read |
| S49 | Remainder. The default swap of Raspberry Pi OS writes prompts to the card unencrypted. The package does not prevent it, and `doctor` only warns |
| S20 | Remainder. A polled box whose ledger file is lost answers an expired operator's link once more, and a dishonest viewing box can postpone a link's 12 hours |
| S419 | Any member can pause a rollout with a false failure report, which also delays a corrected model |
| P640 | Remainder. After an edit of the house text, the 140 republications [wait for their slots](publication-pacing.md), for over an hour, and 600 boxes send up to 270 packets/s instead of 3,171. The p99 excess was 9.5 s, and was not measured again |
| P641 | The large case `sweeps-after-a-heal-fill-slow-links` has catalogs about 4 s late ([the trace](bugs/P641-late-catalogs-with-free-routes.md)) |
| P420 | 4 of 20 seeds with 600 boxes fail under 802.11s, all [by late catalogs](backpressure.md#results). With free routes, 4 of 40 failed in 0.8.0 |
| P472 | Under the 802.11s model, 1,000 boxes need 27 to 30 s to find their paths after an outage of all radios, and catalogs and quorum reads wait for that. One flood per box would take 14 s |
| P423 | A rollout's model switch, without any fault, sent 469 control packets/s in its first five minutes. The limit of 250 has no exception for that, and P7's row names only edits |
| P424 | Control traffic takes 12.1 % of the busiest collision domain with a fifth of the boxes failing, 21.8 % with an edit a minute, and 31.9 % after mass wipes, against the target of 10 % in any five minutes. It also delays the copies that would end the waits. [Its parts](airtime-budget.md#the-neighbors-share) |
| P115 | Remainder. If all 600 boxes get a request at a common start, the median waits 16 to 19 s, and the longest 29 s. The manual's table says "one round trip" |
| P290 | Remainder. A rolled-out context can be too short for a resident's named template, whose requests then get a 400. The box counts as done, so the rollout continues |
| P429 | A rollout's failures pause only their own zone, so every other zone tries a bad model by itself. The check proves only that a model answers |
| P431 | A zone whose gateways all have another model or sharing off has no origin, so none of its boxes can fetch a published template. So have smaller groups with another model (remainder of P34) |
| P433 | During an upgrade from 0.7.0, revocations and withdrawals do not cross between old and new boxes, and single prompts took up to 19 s. The guarantee says only that boxes can be upgraded one at a time |
| P434 | Targets are missed: p99 excess of 1.05 s on 5,000 processes (1 s), control airtime of 2.2 to 7.8 % (2 %), one granite seed at 2.02 s (2 s), and rollouts at 2.0 times their roofline (1.5). |
| P632 | Open the link of `kvmesh dashboard`, and run `rollout config cache.budget_bytes=2000000000`. After 5 s only "this link has expired", 7 of 7 times, because the office box restarts in the first wave (`derive_session_id`). Later links lose the usage of later waves |
| P633 | Ask with 47,000 characters. The error is 8,584 px below the echoed prompt. A long prompt that fits hides its progress likewise |
| P634 | Name a text, kill the other boxes, press Withdraw. It vanishes with its button, and looks withdrawn after a reload, while neighbors list it. An unconfirmed name looks confirmed, and an interrupted one looks failed |
| P635 | Kill four of six boxes, restart one, and open the view on the sixth. Five, with the advice to revoke the running one |
| P636 | Kill one of six, and follow the quorum warning. `quorum update` changes nothing, since every box is a member |
| P637 | Ask right after a restart, with most boxes off. It says "answers with the texts that it has" while it waits 58 s, and later blames the network. Once the banner stayed 60 s after all had returned |
| P638 | Small ones. A backtick in a label breaks the quorum warning; a 401 shows raw backticks; an open page never lists the first template; "1 boxes"; running boxes read "off" for seconds after `rollout resume` |
