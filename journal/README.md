# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why we chose as we did.
Figures here are those of the moment. [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

| File | Subject |
| --- | --- |
| [addition](addition.md) | Adding sorted cells |
| [additions](additions.md) | Keeping a round's additions beside the tiles, and merging them |
| [address-lists](address-lists.md) | Address lists: what a line means, and a million of them |
| [associative-array](associative-array.md) | An associative array that streams |
| [band-weights](band-weights.md) | Weighing a round's work |
| [baseline](baseline.md) | The baseline |
| [bottlenecks](bottlenecks.md) | The cluster's bottlenecks, in the order that we met them |
| [build-speed](build-speed.md) | The speed of `build` |
| [capture-copies](capture-copies.md) | Keeping a capture: whole copies, stripes, or both |
| [capture-faults](capture-faults.md) | Telling a cut capture from a damaged one, and what fuzzing found |
| [capture-threads](capture-threads.md) | Decompression, and one capture on several cores |
| [capture-walk](capture-walk.md) | Walking records in C, and turning windows into leaves |
| [catalog](catalog.md) | The catalog's interface: one compare-and-swap |
| [catalog-journal](catalog-journal.md) | The catalog's changes are copied to the nodes before any answer, so a restore replays them and decides nothing again |
| [set-of-captures](set-of-captures.md) | One rule makes a day a function of its captures, which ends every known double count; and how format 1 is migrated |
| [client-failover](client-failover.md) | How a client gets past a failed node |
| [cold-start](cold-start.md) | Thousands of nodes starting together |
| [console](console.md) | The console: whose token, which version, and at what cost to the cluster |
| [control-plane](control-plane.md) | The control plane at 2,000 and 20,000 nodes |
| [identity](identity.md) | A capture's identity by its packets, counting in pieces, and what may follow the last record |
| [lost-captures](lost-captures.md) | A day that has lost a capture for good |
| [etcd-gate](etcd-gate.md) | Starting etcd on a disk that may be old |
| [control-majority](control-majority.md) | Restarting the catalog without every control node, five members, and etcd's limits |
| [etcd-growth](etcd-growth.md) | Whether etcd's files are bounded |
| [export-formats](export-formats.md) | Exports to formats that hold less than we do |
| [host-and-hunt-speed](host-and-hunt-speed.md) | `host` in 200 ms, and a first `hunt` in 5 s |
| [export-speed](export-speed.md) | Exports at 20 million cells a second |
| [fault-checks](fault-checks.md) | Checking the promises while nodes fail |
| [fault-runs](fault-runs.md) | Every run of the fault checks, failed ones included |
| [finding-copies](finding-copies.md) | Finding copies after nodes have gone |
| [found-by-reading](found-by-reading.md) | What reading found that the fault runs didn't |
| [generator](generator.md) | A generator that is fast, calibrated, and checkable at 60 billion packets |
| [graphblas-and-d4m](graphblas-and-d4m.md) | What we take from GraphBLAS and D4M |
| [guessed-framing](guessed-framing.md) | Confirming an IP header where the framing is a guess |
| [hand-over](hand-over.md) | Handing a decoder over from piece to piece, and rapidgzip |
| [hash-or-range](hash-or-range.md) | Range cuts against hashing the pair |
| [hunt](hunt.md) | What `hunt` looks at, and when it speaks |
| [merge-growth](merge-growth.md) | Merge growth: narrowing ranges against one tree |
| [node-cores](node-cores.md) | A node on several cores |
| [live-appends](live-appends.md) | Counting a capture while it is written, and compacting its appends |
| [node-memory](node-memory.md) | A node's memory under many readers |
| [one-key-space](one-key-space.md) | One key space, one kind of task |
| [placement-groups](placement-groups.md) | Records name slots of stored groups, and one loop moves data; no one clock, file or disk decides a deletion |
| [pushing-slices](pushing-slices.md) | From the last acknowledgement to the answers, hop by hop |
| [quiet-nodes](quiet-nodes.md) | What a close waits for when a node is paused or slow |
| [reading](reading.md) | Reading: one kind of scan, run beside the tiles |
| [rebuild](rebuild.md) | Where a rebuild spends its time; each node adds its own leaves first |
| [rebuild-against-peers](rebuild-against-peers.md) | A cluster's rebuild against Dask and Spark |
| [restores-and-deleted-days](restores-and-deleted-days.md) | Restores and deleted days |
| [retries](retries.md) | Retries: taking one attempt's result, against adding in place |
| [simulation](simulation.md) | Simulation: real nodes on virtual time |
| [skew](skew.md) | Skew: sampled ranges against partitioning by source |
| [teams](teams.md) | Teams: who talks to whom in a round, and what a slow machine gets |
| [tile-codec](tile-codec.md) | The tile codec |
| [tile-copies](tile-copies.md) | Shipping rewritten tiles, or only the round's additions |
| [systemd](systemd.md) | Following the guide under systemd |
| [tls](tls.md) | Who issues a node's certificate |
| [watching-tcpdump](watching-tcpdump.md) | Knowing when tcpdump has finished with a file |
