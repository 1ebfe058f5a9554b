# Copies are spread over machines

## The problem

A node has one folder, so a machine with several disks runs several nodes. Placement took each node for a machine, and `status` printed `copies - 1`.
Six machines with two nodes each, in three zones, lost 5 to 8 of 20 acknowledged captures when two machines went, while `status` promised to survive two.
It is worse in a large cluster than chance would have it. New groups take nodes in order of their ids, and a machine's nodes have neighbouring ids. So a group's three slots in a zone were often on one machine.

## The rule

A cluster of several machines places data as a cluster of that many nodes does. A cluster on one machine places as before.

- A group is on as many machines as its zones allow. Evening out and relief of a full disk never cost it one.
- A stripe needs six machines, and is otherwise kept as copies.
- Three copies take three machines. Only if no such set can be written do two share one, and the audit moves them apart later.
- The audit works out, for each blob, how many machines it outlasts on the nodes that have it. `status` gives the least.

Records name slots, and a blob's homes are a function of the table. So old data needed no migration: its homes change, and the loop that repairs moves it.

## Options

| Option | Why not |
| --- | --- |
| No group has two slots on a machine, and writers don't change | It is the least code, and the same from nine machines up. But three machines give groups of three, so with one machine off no upload could be taken and the journal couldn't be written, where 0.6.0 went on. Not built |
| Tell senders each target's machine | Late binding, spares, second copies and the moving of appends would each need a second limit. Instead the coordinator offers only spares on machines of their own, so any exchange is safe, and no sender's code changed. The cost is that six machines offer a stripe no spare, as six nodes never did |
| With three to five machines, keep stripes, with two shards on a machine | It takes half the room, and survives one machine. Then a second disk in each of five machines would make a cluster less safe than it was with one. Not built |
| Know a machine by the address that its name resolves to | It would join two spellings of one host. But many systems resolve their own name to 127.0.1.1, which would make all machines one |
| Work the number out from the table | It would be false while data moves, and after a write that had to share a machine |

## Measured

`python -m experiments.shared_machines` fills a cluster with 0.6.0 (10 million packets), restarts it with this code, and tries every pair of machines on the files. One run each:

| Machines, with two nodes each | Pairs that lose data, before and after | From the start until `status` says 2 | On the disks, before and after |
| --- | --- | --- | --- |
| 6 | 12 of 15, and none | 7.9 s, of which 6 were the start | 991 MB, and 1,061 MB with surplus copies yet to go |
| 4 | 5 of 6, and none | 10.5 s | 976 MB, and 1,968 MB |

The pure planning, for 2,000 nodes in three zones, on a busy machine:

| Nodes on a machine | Making the groups, 0.6.0 and now | Looking for unsound groups | Planning the upgrade | Slots that it moves | Sets of three machines that share a group: new, and upgraded |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.12 s, 0.13 s | 17 ms, 27 ms | 0.04 s | 0% | 18,926, 18,926 |
| 1 to 5 | 0.10 s, 0.14 s | 18 ms, 19 ms | 0.8 s | 43% | 18,496, 28,660 |
| 5 | 0.07 s, 0.15 s | 10 ms, 18 ms | 1.1 s | 53% | 4,404, 9,679 |

So an upgraded cluster is up to twice as likely as a new one to lose data with three machines. Sending a slot after its like ones (`successor`) brought 43,205 sets down to 28,660.

`send` of 20 million packets and `publish`, with all nodes on four cores of a very busy machine, alternately. The new code also had the reuse of a sender's threads, so this shows only that nothing large was lost:

| Machines and nodes on each | `send`, 0.6.0 | `send`, now | `publish`, 0.6.0 | `publish`, now |
| --- | --- | --- | --- | --- |
| 9 and 1 | 6.3, 6.2, 5.9 s | 4.2, 4.6, 5.4 s | 1.6, 1.2, 1.8 s | 1.3, 1.3, 0.9 s |
| 6 and 2 | 7.2, 7.3, 6.2 s | 5.6, 5.2, 4.4 s | 1.0, 1.1, 2.1 s | 1.4, 1.9, 1.9 s |
| 4 and 2, which now makes copies | 5.5, 5.7, 6.0 s | 6.6, 5.6, 6.7 s | 1.0, 1.1, 1.2 s | 1.2, 1.1, 1.4 s |

With one machine killed 1.5 s into the same `send`, every file was acknowledged and the day verified, in two runs each. It took longer: 11.6 and 12.6 s for 7.5 and 8.0 on six machines of two nodes,
and 12.1 and 12.4 s for 8.8 and 8.7 on three of three. Too few machines are then left for stripes, so twice the bytes are written, and a sender with no spare must ask for a new place. The two causes weren't timed apart.

## Upgrading with full disks

Simulated clusters of six shapes were filled by node, and then told their machines, with the fullest disk at 45%, 60% and 78%. In all 18, the stated number equalled that found on the disks, and an upload was taken afterwards.

- With six and nine even machines, all data moved apart and no capture went.
- With two to four machines, the extra copies fitted at 45%. At 60% and 78% the cluster ran out of room, and the oldest one or two of five published days lost their captures early.
  Extra copies normally hold such deletions back, since the missing machines may return. Here none is missing, and holding back would stop the uploads until the captures expire. New captures need twice the room anyway.
  That was changed later: see [Spreading takes only spare room](spreading-room.md).
- Six machines with 5, 2, 1, 1, 1 and 1 nodes each need a sixth of the data. At 78% the small ones filled, the number stayed 0, and `health` said to add nodes.

## What went wrong on the way

- `choose` first built a table of all its slots, which took 7 µs for 4. It stops at the last one that it needs again.
- Three machines, of which a sender could reach two, gave it the third every time, since machines came before its wishes. Now the nodes that it can reach come first.
- Taking out the limit on spares, or that in the copier, failed no test, since nothing failed in the middle of a write. Each has its own now.
- Taking nodes in turn finds a safe set only while each machine is in one zone. Otherwise all sets of the group's nine are tried.

## Limits

- Nodes that share a file system count its room once only if they have the same machine. The name is what tells the clones of a virtual machine apart, whose boot ids and devices are equal.
- A cold start and a restore still count absent nodes, not machines. That is the safe side: after the loss of two machines with four nodes, a restore asks for `--without`.

## What a test found

Twelve clusters of real nodes were tried, new and filled by 0.6.0, with 3 to 7 even and uneven machines, with one to three zones, with appends, and with machines away, paused, joining and draining.
Each blob's machines were read from the disks. The stated number was never above theirs, apart from files that were being written or that no record named.

| Finding | State |
| --- | --- |
| An upgrade of three machines at 69% stopped the uploads, and cost two of five days their captures within 45 s | [Fixed](spreading-room.md) |
| With one of three machines off, the check of a compaction looked for its third copy on that machine. So each compaction failed a round, and the appends stayed | Fixed: the check goes by node |
| Two machines that run two of three control nodes, and three nodes or more, are destroyed. The journal is whole, but the restore needs `--without`, which marks every day | Stays. Those machines could have run the cluster alone and written the journal's end, and nothing that is left can show that they didn't. Operations says so, and advises five control nodes |
| The same refusal follows if two such machines without control nodes are destroyed, and the catalog is lost as well | Stays. It is a third fault, and the safe side. With `--without`, every capture came back and verified in both cases |
| While the catalog is halted, `status` says "at most 2 machines (still being counted)" although nothing is being counted | Stays. It is true as a bound, and `health` is critical then |
| A file that is sent again while its stripes wait for room counts as not whole, so the new upload replaces the old one, and may take twice the room | Stays. It was read in the code and not run. Nothing is counted twice |

## A full machine is not an absent one

Copies used to share a machine whenever no other set could be written. That suits an outage, after which an audit moves them apart. But a machine that is full stays full, since uploads that go on let no capture go early.
With machines of one, one and four disks, every new capture then lay on the largest alone ([C403](bugs/C403.md)).

| Option | Outcome |
| --- | --- |
| Never let a capture's copies share a machine | Built later for three machines or more ([K1011](bugs/K1011.md)). It is the simplest rule, but three machines would take no upload while one restarts. A capture from that time is lost only if the other two fail before the audit, which is a third fault |
| Refuse only a capture that lies on one machine | Not built. With one small machine full, captures would outlast one machine and not two, for good |
| Share only for a machine that is away or out of reach | Chosen. Full machines stop the uploads as full nodes do, and the oldest published captures go |
| Always judge the lack of room by machine | Not built. Two machines of three nodes stop with two full nodes each, and neither machine is then full, so nothing would ever go. Machines are judged only when enough nodes have room |
