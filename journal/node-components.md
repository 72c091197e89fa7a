# The node's components

## Problem

One struct, `Shared`, had 29 public fields, and methods in 23 files. Any file could lock any table,
the files formed one import cycle, and no signature showed what a function could touch.

## Options

| Option | Result |
| --- | --- |
| Five large components: cache, templates, trust, replication, fetching | Not possible without cycles. Saving a block reports to a rendezvous box, which may be this box, which starts a verification, which queues a job, which saves blocks |
| Actors with channels between them | Not built: every query would become an `await`, and the order of events would change, so no run could show that behavior was kept |
| Small components that hold an `Arc` of those they call | Chosen. `startup.rs` creates them in dependency order, so a cycle cannot be constructed |

The cost is about 150 lines of constructor calls. `derive-new` writes the constructors.

## Where the cycles were cut

| Cycle | Cut |
| --- | --- |
| The cache ranked blocks by demand, and the planner read the cache | `cache/` only holds and reads blocks. Pinning, valuation, eviction, the saver and the planner are `placement/`, above `demand/` |
| Jobs were queued by the components that jobs call | `work_queue.rs` and `jobs.rs` hold data, below everything that queues or runs a job. The scheduler passes the household's next step in |
| Trust asked rendezvous boxes, whose server asked trust | `Trust` only decides. `Verifier` is below the rendezvous server, and `Certifier` above the client |
| A blocklist change saved the whole node's state | `Trust` notifies, and maintenance saves |
| The lab's locator took the `Node` | It takes `Peers` and the model's description |

`Environment` remains common to all. It has the identity, the model's description, the clock, the
counters and the handles of the store and the mesh, and calls no component.

## Check

With seed 1, both `smoke` workloads, and `peak`, `published` and `default-cache` on 600 boxes, give the
same `prompts.jsonl` as 0.5.0, and 120 fuzz seeds the same counts and worst delays.

## Left in the product

`FetchMode::Sequential` and `padding_bytes_per_token` serve only the lab. The first is a few branches
inside the fetch loop, which the lab would have to copy to move them. The second reaches the store's
budget and the wire, and lets 600 simulated boxes fit in a few gigabytes.
