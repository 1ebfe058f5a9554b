# The control plane at 2,000 and 20,000 nodes

The coordinator has one core, and is deposed if its loop stands still for 2 s. `python -m bench.control_plane` runs the real coordinator and leads on
virtual time, among workers that only keep sizes. Times are CPU seconds of single runs on a busy machine. They leave out TLS, HTTP and garbage collection.

## Fixed

At 2,000 nodes and 60,000 receipts:

| Problem | Before | After | Change |
| --- | --- | --- | --- |
| A whole day's bands were all encoded in one turn of the loop | Stall of 2.75 s | 1.0 s | One band to a turn |
| Cutting 45 bands sorted all 720,000 samples | 9.3 s of planning | 4.9 s | At most 50,000 samples |
| Giving up on a zone sorted and walked the ring for each node | Stall of 1.5 s | 0.06 s | One layout, and the walk stops early |

The first would have deposed the coordinator, and then each of its successors at the same point.
For the second, each leaf starts at another sample: taking every sixteenth from leaves of one size would give only the same few quantiles.

I expected heartbeats or a failover's loading to be the trouble. Heartbeats take 4% of the core at 2,000 nodes, and a failover to its first close about 1 s.

## Left

| What grows | Measured | What would remove it |
| --- | --- | --- |
| Nodes × nodes: each change of membership sends the whole view to every node | One join moves 84 MB at 1,000 nodes, 336 MB at 2,000 and 34 GB at 20,000 | Sending differences |
| Bands × leaves: every band lists every leaf | A whole day in one round sends 249 MB at 2,000 nodes and 761 MB at 20,000. A close sends 6 MB | One stored list that the leads read |
| Nodes: joins, reservations and offers go straight to the coordinator | It has every node as a peer | Passing them through the relays |
| A worker's peers when a whole day is added in one round | 416 at 1,000 nodes, against a goal of about 100. In a close, 69 | Fewer, wider bands at the first level |
| The day's receipts: each close adds up all of them to check the sum | 0.3 s at 60,000 | Running totals, at the price of a less independent check |
| The day's blobs: an audit visits each | 1.5 s beside the loop at 60,000 receipts, and 9 s with a zone given up on | Auditing by group |

So 2,000 nodes fit. At 20,000 the loop still stalls for 3.4 s in a whole day's round and 2.4 s when a zone is given up on, which would depose the coordinator.
