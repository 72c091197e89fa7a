# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.

[bugs/](bugs/) has one file for each bug, named by its ID. The letter gives its kind: L for lost data, W for a wrong answer, H for a hang or crash, S for security or privacy, P for a missed promise or another fault, and X for a fault of the tests. [open-bugs.md](open-bugs.md) lists the open ones that the README omits.

## Fetching and serving prompts

- [The fetch path, and what each mechanism gains](fetch-path.md)
- [One cost model for fetching](fetch-cost-model.md)
- [Rendezvous hints, not a larger catalog](distant-holders.md)
- [Fetching for a prompt that waits for the engine](queued-prompts.md)
- [Transfers that fill a slow link](slow-transfers.md)
- [Preempting a long prompt](preemption.md)
- [Preparing the household's next prompt](idle-preparation.md)
- [The real model's next turn, and decoded blocks](decoded-blocks.md)
- [Pasted templates](pasted-templates.md)
- [The roofline of the p99, and how near the system gets](tail-roofline.md)
- [The tail under failures](tail-under-faults.md)
- [The node's components](node-components.md)

## Placement and summaries

- [Placement and eviction](placement.md)
- [One planner for all templates](planner.md)
- [Whose waits a box plans for](local-valuation.md)
- [First copies, and one budget for all control traffic](first-copies.md)
- [A local airtime budget, and texts along the tree](airtime-budget.md)
- [The tail after the copies: faults, edits and large state](repairs-and-edits.md)
- [The order of copies after an edit or a wipe](order-of-copies.md)
- [Staging copies in temporary files](staged-files.md)
- [A price on the day's flash writes](write-price.md)
- [Staged copies after an edit](edits-and-staged-copies.md)
- [A cache for a box whose own links are degraded](degraded-boxes.md)
- [The cost of a publication](bulk-publications.md)
- [Summary replication](summary-replication.md)
- [Retries of summaries: loss, congestion and restarts](summary-retries.md)

## Templates, names and membership

- [One control plane](control-plane.md)
- [Replicating members and records](record-replication.md)
- [Broadcasting records within a packet budget](record-broadcast.md)
- [Templates as entries of a multi-value register](register.md)
- [One sync protocol](sync.md)
- [A fixed quorum confirms changes](quorum.md)
- [Only a read of a named set makes a box current](quorum-evidence.md)
- [Zones and gateways](zones.md), and [the routes to a zone](gateway-routes.md)
- [Rollouts: waves, and the switch on a box](rollouts.md)
- [Distributing a rollout's files](rollout-distribution.md)
- [Editing a template from two computers](template-history.md)
- [A quorum read after a start, a pause or an outage](quorum-reads.md), which replaced [the template check](template-freshness.md)
- [Pacing publications](publication-pacing.md)
- [Congestion after a template edit](template-edit-congestion.md)
- [Named templates](named-templates.md)
- [Residents' names on the register](names-on-the-register.md)
- [A backup spreads a withdrawn name in a partition](withdrawn-name-in-a-partition.md), and [the texts that now wait for a read](withheld-texts.md)
- [Activating an edit when the boxes are ready](activation-when-ready.md)
- [A household's share of the flash](household-share-of-flash.md)
- [The default model](default-model.md)
- [Revocations: old disks and dead links](revocation.md)
- [The cost of closing an invitation](invitation-closure.md)
- [The roster in the log](roster.md)
- [The size of the control plane](control-plane-size.md)
- [The operator's commands and the building view](operator-tools.md)
- [A command signs every value that it asserts](asserted-values.md)
- [The names of a box that has left](departed-authors.md)
- [Names across a replacement of the operator's key](names-across-key-replacement.md)
- [Catch-up is bounded by bytes](catch-up-window.md)
- [One confirmation for the whole site](site-confirmation.md)

## Network

- [Transport: spend as few packets as possible](transport.md)
- [One congestion policy for all datagrams](congestion-control.md)
- [Control traffic under faults](control-traffic.md)
- [Control traffic on separate machines](control-traffic-on-machines.md)
- [Neighbor discovery](neighbor-discovery.md)
- [Link estimates from delivered bytes](link-estimates.md)
- [Link-layer retries and aggregation](link-layer.md)
- [802.11s path discovery](path-discovery.md)
- [Path discoveries after a power cut](boot-path-discovery.md)
- [Path MTU](path-mtu.md)
- [Joins over very lossy paths](lossy-joins.md)
- [A power cut that changes all addresses but one](renumbering.md)
- [Deadlines in a mesh of slow links](slow-mesh.md)

## Trust and privacy

- [Two signatures on fetched state](trust.md)
- [One deadline and one repair path for signatures](signature-deadline.md)
- [Bounding what one member can cost the others](member-limits.md)
- [TLS without a certificate authority](tls.md)
- [Encrypting private state](private-state-encryption.md)
- [Passing untrusted text to llama.cpp's tokenizer](untrusted-prompt-text.md)

## Storage and memory

- [One file per block, with the index in the file names](block-store.md)
- [A stricter disk model, and the order of disk operations](disk-model.md)
- [Read errors that prove no damage](read-errors.md)
- [Power loss on separate machines](power-loss.md)
- [Full caches on real processes](runs-on-processes.md)
- [Zones on separate machines](zones-on-machines.md)
- [Bounding the state that waits for flash](export-memory.md)
- [Flat memory: expire by age, not only by count](flat-memory.md)
- [Memory, and the default context](memory.md)
- [One memory budget](memory-budget.md)

## Engine and codec

- [Bit-identical state from llama.cpp](real-model-numerics.md)
- [Dot-product kernels on ARM](arm-kernels.md)
- [A backend with one specified result](backend.md)
- [The engine on our own backend](engine-integration.md)
- [Drafted tokens](drafts.md)
- [The state codec](state-codec.md)
- [The codec's speed](codec-speed.md)
- [A faster state codec, calibrated from the GGUF file](sparse-codec.md)
- [Recall with coded state](recall.md)

## APIs and packaging

- [Request semantics](request-semantics.md)
- [A grammar that never substitutes](output-grammar.md)
- [A client gets what the model wrote](output-rule.md)
- [The HTTP layer and the building view](http-and-dashboard.md)
- [Home Assistant and Open WebUI themselves](real-applications.md)
- [Client profiles](client-profiles.md)
- [Paths, labels, hosts and addresses as users type them](typed-input.md)
- [A second test of typed input, TLS and images](second-test-of-inputs.md)
- [What the pages say when something is wrong](page-faults.md)
- [Packages, and how they are tested](packaging.md)
- [Exit status 0 after a signal](signal-exit.md)

## Testing and measuring

- [An independent audit](audit.md), [a check of the log's histories](log-history-check.md), [one under power losses](check-under-power-losses.md), and [one of a site](check-of-a-site.md)
- [The link model, the simulator's speed, and random faults](simulator.md)
- [The baseline and how the lab measures it](baseline.md)
- [The baseline for the targets of size, faults and edits](targets-baseline.md)
- [Where the time goes](where-the-time-goes.md)
- [The limits of the main job](limits.md)
- [The hard cases, and a limit that counts links and engine](hard-cases.md)
- [Simulating 5,000 boxes](large-simulations.md)
- [Making the checker's verdicts and the baselines' figures mean something](checker-and-baselines.md)
- [Reviewing the checks and the simulator](checker-review.md)
- [The second fuzzer, planted bugs, and the soak](fuzzer-and-soak.md)
- [The fuzz campaign after 0.7.0](fuzz-campaign-after-0.7.0.md)
- [Fuzzing inputs, and their limits](input-fuzzing.md)
- [A compatibility test that notices every file](compatibility-fixture.md)
- [The deadlines of four large cases and seed 2028](large-case-deadlines.md)
- [What the fixes of 0.7.0 cost](cost-of-0.7.0.md)
- [What the fixes after 0.8.0 cost](cost-of-the-fixes-after-0.8.0.md)
- [The manual's figures of 0.6.0 and 0.7.0](figures-of-0.6.0-and-0.7.0.md)
- [Runs before 0.5.0](runs-before-0.5.md)
