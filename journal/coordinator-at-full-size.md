# The coordinator at full size

**Problem.** On 2,000 nodes a file cost the coordinator 9 ms, and a backlog ran at 94 files a second with it at 0.86 of a core. A full-size file waited 0.15 to 0.45 s for its commit, and a close of 2,000 packets from each tap took 2.4 s.
The targets are 2 ms for a file with its rounds and audits, no step over 50 ms, and 1 s for that close. **None of the three is met.**

## The method

`python -m bench.coordinator DIR files --nodes 2000 --taps 40 --rate 30 --processes 3 --closes 6` runs three real control nodes, with TLS and etcd, among workers whose uploads are made up. The coordinator was sampled with py-spy, and its calls, commits, batches of the journal and garbage collections were timed.

The workers had three cores in all, on a machine whose load was about 100, and all disks were in memory. So **only the coordinator's own CPU means anything there,** and it varies by a third between runs. At 60 files a second or more the workers fell far behind. With three processes they once ran out of descriptors, and once the coordinator was replaced, for a cause that we didn't find.
The waits below come from one run on 130 separate machines with 12 taps, at `5dc84339`, which had none of the last four changes.

## What lies between a tap's start and its sign-off

These are in turn, for a file of one piece. A worker reaches the coordinator through its relay, which makes two calls.

| Step | Calls | New connections | Syncs |
| --- | --- | --- | --- |
| The lease. A stamp is fetched beside it | 1, or 2 through a standby | 1 | None |
| Three copies, side by side | 1 | 1 | 2: the file and its folder |
| The count | 1 | | 2 for each blob of leaves |
| The offer | 3 | Up to 2 | |
| Its commit | 1 | | 1, on most of etcd's members |
| Its batch of the journal | 1 | | 2, on the slowest of three nodes |
| The label of the node that acknowledges | | | 2 |
| The sign-off, with its commit and batch | 5 | | 3 |

A commit, a batch and a label may each first wait for one that is under way. On 130 machines the four steps from the offer to the label took 32 to 77 ms, in 36 full-size uploads without a fault.

**A tiny file's took 0.21 to 0.39 s, and that isn't the coordinator.** `bench.day` gives all of a tap's last files the same five minutes. So a tiny one crosses the full-size files of the closes before it, whose samples are too sparse to show that it is no copy. The guard then reads them: 53 searches for 12 files, of 0.09 s each, and a second offer. One writer's files never cross. A run with more closes before the tiny one has more to search, which may be why its acknowledgements got slower at `4a62e145`.

## Where the CPU goes

| On 2,000 nodes | Of a core | For a file |
| --- | --- | --- |
| Idle | 0.10 to 0.17 | |
| 31 files a second, under 150 leases, with a round every 2 s | 0.44 | 14 ms |
| 91 a second in a backlog, while its round lagged | 0.37 | 4 ms |
| The same with its rounds, its table, four closes and the time between them | | 7.9 ms |

**The figure for a file mostly shows how few share a commit.** Outside a backlog, each lease and each offer is a request of its own, and the coordinator made 46 commits a second. That is the price of answering 40 taps at once, and it falls as the load grows. On 219 nodes it was 10 ms too.
In the backlog, leases took 25% of its time and offers 9%. Requests, TLS and the loop itself took most of the rest.

## What each change gains

| Change | Before | After | Measured by |
| --- | --- | --- | --- |
| A report is news only if the first digits of its room have changed, and clocks are compared only if enough are apart | 72 to 89 ms and 1,410 kB a second | 29 to 55 ms and 294 kB | 2,000 simulated nodes whose disks all gain a little, three times in turn |
| Long loops yield after a millisecond, and a control node's threads give up the interpreter after 0.2 ms | 250 items of any cost in a turn | 1 ms | A test. Its gain in a backlog was within the noise |
| Many offers are decided in one turn of the loop, where two locks each passed one | 318 turns for 160 offers | At most 10 | A test. A turn in a backlog takes 10 to 100 ms |
| Joins are taken four to a turn | All in one, which deposed the coordinator | | A test |
| A copy of the journal is made elsewhere once it lags, also outside a close, and the next batch passes over that node | 0.92 s for an answer | Under 0.45 s for the first, and under 0.1 for later ones | A simulation in which one or two holders take 0.9 s |
| A lease works out only the groups that could win | 2.1 and 2.2 ms for a lease in a close | 1.6 and 1.7, for the same choice. A backlog's stays at 0.6 | 40 leases on 2,000 simulated nodes, twice in turn |
| The garbage collector's young passes come four times as often | Up to 43 and 130 ms for the two generations | 21 and 26 | One run each, at 60 files a second |
| A layout's cores are counted once, and a backlog's leaves are grouped and summed by period beside the loop | 0.7% of its time, and two steps of over 40 ms in each large round | | The profile. Not timed again |

The journal's change came from the traces. Offers that were answered in one bunch had all waited for one batch, whose holders were busy with a round or a heartbeat. It costs a surplus copy each time, which an audit deletes.

A lease also says whether the cluster has twenty nodes for each tap. [That gain is the upload's](upload-at-full-size.md).

## What lost

| Idea | Evidence | Why |
| --- | --- | --- |
| In a large cluster, take the first group whose work is no more than usual | With one choice in place of eight, the model's median upload on 1,995 nodes took 2.79 s against 2.60, and with two 2.69 | All 40 leases of a close take only 0.08 s, and the choice avoids slow machines. It was written and dropped |
| Write the next batch of the journal while one is under way | In the traces, the longest waits were for two slow batches in turn | The last tap seldom finds one under way, and a large close's round starts before its commit. A restore rests on the batches' order. Not written |
| Start a close's round early for small files too | | The last sign-off already starts it, and tiny files' sign-offs come together. Only the benchmark, which closes a published day again, would gain. Not written |
| Commit a large file's lease only with the next heartbeat | Outside a backlog, most leases have a commit to themselves | A takeover in that time would cost the upload. Not written |

**A wrong guess** was that audits cost 3 ms a file, as `bench.control_plane` showed. Its made-up files have no leaves of the table, so most of that row is the table's recount.

## What stands in the way

- **A request costs the coordinator about as much as the call in it.** Only pacing spreads that, and pacing would delay a close. Even in a backlog a lease takes 0.6 ms, and 0.1 of a core is spent with no file at all.
- **A whole pass of the garbage collector takes 170 to 420 ms** on 2,000 nodes, though it is rare. Of 151,000 objects, most were, by their types, those of 2,400 connections, which joins leave open for five minutes.
- **Other steps of over 40 ms** remain: the first heartbeats after thousands have joined, a turn with many handshakes, and a few passes over all receipts or leaves of a round of thousands of files.
- **The tiny close** took 2.7 s on 130 machines. Its files were stored after 0.2 to 0.8 s and acknowledged by 1.0. The round took 1.4, with 1,169 tasks for 24,000 packets.
