# The control plane at 2,000 and 20,000 nodes

The coordinator has one core, and is deposed if its loop stands still for 2 s. `python -m bench.control_plane` runs the real coordinator and leads on
virtual time, among workers that only keep sizes. Times are CPU seconds of single runs on a busy machine, and the same step varied by up to half.
They leave out TLS and HTTP. Every run has 60,000 receipts.

## The first stalls

At 2,000 nodes:

| Problem | Before | After | Change |
| --- | --- | --- | --- |
| A whole day's bands were all encoded in one turn of the loop | Stall of 2.75 s | 1.0 s | One band to a turn |
| Cutting 45 bands sorted all 720,000 samples | 9.3 s of planning | 4.9 s | At most 50,000 samples |
| Giving up on a zone sorted and walked the ring for each node | Stall of 1.5 s | 0.06 s | One layout, and the walk stops early |

The first would have deposed the coordinator, and then each of its successors at the same point.
For the second, each leaf starts at another sample: taking every sixteenth from leaves of one size would give only the same few quantiles.

I expected heartbeats to be the trouble. They take 2% to 4% of the core at 2,000 nodes.

## Changes of membership

Each change sent the whole roster to every node. Now each member carries the number of the bulletin that last changed it. A node says which
bulletin it has, and its relay sends the members with later numbers.

| All nodes' traffic, heartbeats included | 2,000 nodes, before | After | 20,000 nodes, before | After |
| --- | --- | --- | --- | --- |
| One node joins | 336 MB | 2.5 MB | 34 GB | 25 MB |
| The coordinator's CPU in that second | 0.04 s | 0.03 s | 1.67 s | 0.34 s |
| All nodes join within 5 s | 1,612 MB | 384 MB | 164 GB | 38 GB |
| A zone is given up on | 282 MB | 142 MB | 30 GB | 15 GB |
| A failover, which still sends it whole | 362 MB | 403 MB | 34 GB | 38 GB |

I did not build two other ways. A log of recent changes needs a limit, and a relay that has just fetched the whole roster has no log to serve.
Comparing two rosters is wrong: a member that goes out and comes back looks unchanged to a relay that missed the middle, while its asker saw only that.
The numbers need no negotiation either. A 0.1.0 node names no bulletin and gets the whole; it answers without numbers, and all its members then count as new.

## The stalls that were left

| Longest turn of the loop | 2,000 nodes, before | After | 20,000 nodes, before | After | Cause, and change |
| --- | --- | --- | --- | --- | --- |
| A whole day in one round | 1.22 s | 0.11 s | 2.52 s | 0.23 s | *Freeing* all bands' leaves at once. Each band now goes when it ends |
| A close | 0.38 s | 0.05 s | 0.33 s | 0.06 s | Summing the receipts, now beside the loop |
| A failover | 0.79 s | 0.14 s | 0.81 s | 0.18 s | Decoding the day's receipts, now 250 to a turn |
| Giving up on a zone | 0.07 s | 0.03 s | 1.44 s | 0.11 s | Finding heirs, likewise |
| The audit after that | 0.44 s | 0.14 s | 0.29 s | 0.11 s | Encoding every node's repairs, now 50 to a turn |
| A full garbage collection | 1.12 s | 0.12 s | Not run | 0.17 s | Twelve tracked objects for each receipt. Their types now have `gc=False` |

I would have blamed encoding for the first row; a sampling profiler put the time on the line after the round returned. The benchmark had hidden the last row
altogether, since it turns collection off so that one simulated node doesn't pay for all. That pause comes once for each day in memory, so two days would have deposed the coordinator.

The audit ran on the node's compute thread. On a one-core coordinator there is only one, and a close's planning would have queued behind it for 2 to 11 s.
It now runs on the loop in short stretches, and rests between them during a close. That costs up to twice the CPU.

## Left

| What grows | Measured | What would remove it |
| --- | --- | --- |
| Nodes × nodes: a new coordinator's first bulletin goes whole to every node | See above. At 2,000 nodes the busiest relay moves 12 MB, with the close | Numbers that outlast a reign, which a catalog that goes backwards would repeat |
| Nodes × silent nodes: every pulse lists them, drained ones too | With a zone down, 4 MB/s in all at 2,000 nodes, and 400 MB/s at 20,000 | Listing them in the bulletin, which 0.1.0 nodes wouldn't read |
| Bands × leaves: every band lists every leaf | A whole day in one round sends 252 MB at 2,000 nodes and 770 MB at 20,000. A close sends 6 MB | One stored list that the leads read |
| Nodes: joins, reservations and offers go straight to the coordinator | It has every node as a peer | Passing them through the relays |
| A worker's peers when a whole day is added in one round | 199 at 1,000 nodes and 245 at 2,000, with 11,500 receipts, against a goal of about 100 ([teams.md](teams.md)) | No stealing, and teams that end where groups do |
| The day's receipts: each close adds up all of them to check the sum | 0.3 s | Running totals, at the price of a less independent check |
| The day's blobs: an audit visits each | 2.4 s, and 12 s with a zone given up on | Auditing by group |
| Nodes × days: after any node restarts, every kept day is audited again | Not measured: the benchmark has one day | Asking only that node's group |
