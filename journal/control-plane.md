# The control plane at 2,000 and 20,000 nodes

The coordinator has one core, and is deposed if its loop stands still for 2 s. `python -m bench.control_plane` runs the real coordinator and leads on
virtual time, among workers that only keep sizes. Times are CPU seconds of single runs on a busy machine, and the same step varied by up to half.
They leave out TLS and HTTP. Those runs have 60,000 receipts.

Down to [With pieces and groups](#with-pieces-and-groups), the figures are those of release 0.4.0 and before.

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

## Left by 0.4.0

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

## With pieces and groups

A day is now 11,520 receipts with about 190,000 pieces, each with a leaf. The janitor, the balancer and the journal run for real, and the stand-ins keep
what they are told to. In the whole day's round only the first band reads each leaf by itself. The load average was 45 to 130, and the same step
took 31 to 58 s of CPU in different runs. Both runs came before nodes summed their own leaves ([rebuild.md](rebuild.md)).

| Step, and the coordinator's cost | 2,000: CPU s | Stall s | Its MB | All nodes' MB | 20,000: CPU s | Stall s | Its MB | All nodes' MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All nodes join | 6.8 | 0.09 | 52 | 824 | 113 | 0.60 | 2,692 | 81,094 |
| Heartbeats, 5 s | 0.4 | 0.01 | 7 | 13 | 4.4 | 0.07 | 72 | 133 |
| One more node joins | 0.2 | 0.05 | 2 | 4 | 4.2 | 0.53 | 22 | 86 |
| The day's files are placed and recorded | 40 | 0.18 | 355 | 216 | 85 | 0.59 | 632 | 710 |
| The whole day in one round | 7.9 | 0.42 | 349 | 340 | 8.0 | 0.42 | 541 | 516 |
| A close | 0.4 | 0.10 | 17 | 33 | 1.3 | 0.34 | 28 | 132 |
| 40 taps send every 5 s, for 30 s | 18 | 0.68 | 458 | 667 | 57 | 1.71 | 1,101 | 3,943 |
| A failover, to its first close | 1.9 | 0.21 | 170 | 134 | 6.6 | 0.65 | 236 | 299 |
| The audits after that | 19 | 0.92 | 198 | 274 | 45 | 1.62 | 709 | 3,029 |
| A zone is down, 10 s | 9.4 | 0.05 | 44 | 81 | 25 | 0.87 | 128 | 661 |
| It is given up on, and repaired | 104 | 1.13 | 1,771 | 3,183 | Stopped unfinished | | | |

The failover's 38 GB are gone, since view numbers now outlast a term. The runs showed these too:

| What grew | Before | After | Change |
| --- | --- | --- | --- |
| Bands × leaves, in planning | Nine million entries at 2,000 nodes | 3.7 s for all the planning | The leaves are encoded once, and a band gets its own samples |
| Nodes × nodes, in evening out disks | Each move looked at every disk, and 20,000 nodes didn't finish in ten minutes | Not timed: the benchmark's disks now hold earlier days, so nothing moves | The fullest come from the sorted lists |
| Tasks × tasks, in a lead | Sorting the finished tasks' times was up to 46% of the process | Not in the profile | They are kept sorted |
| Commits in a close | 86 in a row, at 200 nodes | 11, at 2,000 | Deletions of leases share commits |
| Groups, and nodes, for each batch of the journal | 11% and 22% of the process while files came | Not timed | The ranking is kept for each layout, and nodes are counted only if copies are few |

| Left | What would remove it |
| --- | --- |
| Nodes × nodes: at a founding every node gets the whole view, several times | Giving a node only its own groups |
| The janitor is about half of the coordinator's work while taps send. It reads each new snapshot whole, and visits every blob of the newest section | Reading only the pages that changed |
| Repairing a zone lists whole disks again for each batch of groups | Surveys by group |
| A failover reads the day's receipts, about 150 MB, before its first acknowledgement | Compressed lists, or a standby that follows them |
| Each heartbeat brings every node's whole report | Reports only when they change |
