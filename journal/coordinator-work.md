# The coordinator's work follows what has changed

**Decision.** The coordinator's frequent work looks only at open days and changed reports. Audits still run on it: a version that ran them on workers is kept as a patch.
A day's captures go only after its matrix has been read.

## The problem

One Python process coordinates up to 2,000 nodes, so its roofline is one core. The aim is 0.3 of that in a backlog, and a takeover within 5 s and 1 GiB, with five years of days.
But its work grew with what the cluster holds. Each upload looked at every day, each heartbeat brought every node's report, each round ordered an audit of its whole day, and a new coordinator read every day's pages.

## What is in the product

- Uploads and the choice of rounds look only at open days. `health`, `/metrics` and `hunt --follow` no longer fetch all days. A round orders no urgent audit.
- Relays pass on a report when it has changed, and otherwise in turn. The price is that meters can be 5 s old on 2,000 nodes.
- Void receipts are loaded as runs, and the threshold of a backlog grows with the sending taps.
- A late answer to a heartbeat counts as life. While three nodes have lately been late, a silent one is down after 12 s and not 2.5.

## Reading before captures go

Since the [tile index](tile-index.md), no round reads an old tile, and an audit compares only names and sizes. So a tile could rot in all its copies, and the captures that could make it again would expire before the scrub came by.
Now the day's audit has each node read and check its copies first (`node/day_reading.py`), and the matrix must be safe with only those that passed. That is trusted for ten minutes, and only for that snapshot with its bytes and services.
It costs one local read of the day's blobs for each expiry. That is paced as a repair is, unless uploads or an operator are waiting. Its time on a large day has not been measured.

If disks are too full to store the new matrix, the captures stay until somebody makes room. Letting them go would lose the day.

## Audits on workers, as tried

This is `experiments/audits_on_workers.patch`. An audit is a job that carries all it rests on. Up to 64 workers each keep the lists of blobs of a share of the days.
A list follows from its manifest alone, so it outlasts a change of coordinator. The worker surveys the nodes and returns its findings, and the coordinator orders the repairs and deletions.

These figures are from `bench.control_plane --nodes 2000 --files 2880 --taps 400 --days 1825`, with 500 blobs a day. The nodes are simulated, without TLS or HTTP.
Each column is one run on a busy machine, stopped part way. The second has the changes above **and** the patch. Neither the product as it is, nor any change by itself, was measured.

| The coordinator | Before | With all changes and the patch |
| --- | --- | --- |
| Idle, share of a core | 0.17 | 0.055 |
| Idle, MB in 30 s | 80 | 15 |
| First audits of all old days, CPU seconds | 22.6 | 1.3 |
| 2,880 files in 22 s, CPU seconds | 24.1 | 39.7 |

The backlog got worse, and misses its aim either way. The coordinator then had 940 peers and moved 780 MB. One guess, not profiled, is that evening out rebuilds the layout and resets every digest. The takeover was not measured.

It is not in the product for these reasons:

- The coordinator signs whatever removals a worker returns, so a worker's key could order deletions. A control node must first confirm them from its own lists.
- It predates bytes and services, and takes only a snapshot's first manifest for the newest matrix. Its table of the kinds of blobs is out of date too.
- The last run of the placement and simulation tests had 907 passes and 8 failures, of which five were not traced.
- The index of captures stays on the coordinator, so a takeover still reads a week's receipts before its first repair.
- The whole patch adds 700 lines of source, where the move was expected to remove some.

The patch has three smaller changes, which passed only their own tests and have no measured gain. Moves, compaction and audits give way from a close's first large upload. A repair asks another copy when its fetch is far behind. And etcd's leader hands over when its disk is slow.

## What else failed

Saving an idle cluster's commits on the nodes only once a minute would spare their disks. But three disks that had gone back then went unnoticed, so that was undone.
