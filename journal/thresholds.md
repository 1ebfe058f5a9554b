# The inner thresholds of release 0.7.0

The manual gives the limits that a user can meet. These are the rest, as they stood in this release: they decide when and where work is done, and change no answer.
The [glossary](../docs/architecture.md#glossary) has the words.

## Timeouts

| After | This happens | Defined in |
| --- | --- | --- |
| Every 0.5 s | The coordinator sends heartbeats, and commits to show that it is alive. Beyond 4,000 nodes the heartbeats are rarer | `control/nodes/heartbeat.py`, `store/commits.py` |
| One missed heartbeat | A node is *quiet*. Others ask it last, and stop waiting for its reads | `control/nodes/heartbeat.py` |
| Two missed heartbeats, and 2.5 s | A node is *down*, and gets no new work. A late answer prevents that, and a relay or coordinator that stands still waits longer. It takes 7.5 s in a busy cluster, and 12 s if it or three others have lately answered late, or most fall silent together | `control/state/liveness.py`, `control/nodes/heartbeat.py` |
| 2 s without a commit; 0.6 s if it has resigned or [is gone](gone-or-starved.md) | Another control node takes over as coordinator. It waits 5 s during a backlog, a round of many leaves, or a rebuild of 2,000 receipts or more | `control/election.py` |
| 10 s in which most nodes can't work with the coordinator, and 1 s more for every 20 nodes | A control node that they can work with takes over | `control/nodes/coordinator_reach.py` |
| 10 s in which no other node answers a node's pings | That node is down, and cuts its slow replies | `node/reach.py` |
| 4 s without a coordinator | A node answers an unknown token with 503, since it may be new | `node/follower.py` |
| 60 s without a coordinator | A node stops answering clients, since it may have missed the revocation of a token | `node/follower.py` |
| 10 s in which etcd's leader gets nothing committed within 5 s | It is stopped, if a majority runs without it, and joins again behind a new leader | `etcd/upkeep.py` |
| 15 s | A majority of control nodes restarts the catalog without the rest. If it needs workers to be believed, it first waits for one | `etcd/gate.py` |
| 1.25 s of a node's silence | A sender turns to a spare. It waits up to 15 s if it has lately seen long silences end | `client/net/link.py` |
| 10 s in one call on a disk | The node is down, cuts its slow replies, and stops coordinating unless it is the only control node | `store/calls.py` |
| 120 s over a survey or a deletion | The node is left out of that audit | `node/relay.py` |
| 10 s of silence, or 1.5 s from a node that is down | A call between nodes fails | `node/transport.py` |
| 30 s, or 120 s for a sender that can resume | An upload's lease runs out | `protocol/uploads.py` |
| Every 3 s | A watcher sends an open file's new records | `client/send/open_files.py` |
| 30 s without an append | A file's appends are compacted | `plan/compaction.py` |
| 2 s from a day's first new file, or from the start of its last round | A background round starts | `control/rounds/scheduler.py` |
| 3 s without a sign-off, or 6 s in all | A background round that was held back, because taps are signing the day off, starts after all | `control/rounds/scheduler.py` |
| 2 s of a background round | A publication waits for that round, and no longer cancels it | `control/rounds/scheduler.py` |
| 0.7 s, and three times the usual for its size | A blob's fetch is asked of another copy too, or the shard is made from the others | `node/fetching.py` |
| At least 0.7 s, or 0.35 s for an addition that somebody awaits | A slow task gets a second attempt | `plan/schedule.py` |
| At least 1 s. In a close and for the journal, 0.25 s for a small blob, and 0.12 s for a last copy | A stalled copy is made on a spare too | `node/sending.py` |
| 8 s of silence from every holder of a tile | The round adds the day up again from its leaves | `plan/schedule.py` |
| 1.5 s of silence from a leaf's holder that is quiet | Its leaves are counted again, though a large or background round first tries for 20 s, or until it is down. If that fails, a round that has run for 3 s waits the same 8 s for it | `work/band.py`, `plan/schedule.py` |
| 30 s with no answer from any node | A command gives up | `client/requester.py` |
| 600 s | An upload that gets no further gives up, and so does `publish`. `--timeout` changes both | `client/cluster.py` |

## Uploads and appends

A tap's appends keep going to the same three nodes. One of those is exchanged for another only if its machine is clearly busier, or its disk fuller (`control/uploads/append_placement.py`).
Each file's first run of appends is shorter by a share of its own, so that the taps' compactions don't all fall due together. Compaction goes just fast enough to keep up, and gives way to rounds. A day's last appends stay as they are once it is published.
In a backlog, a fuller disk counts as busier when a stripe is placed.

## Rounds

- A publication cancels a background round that wouldn't reach its cutoff, unless that has already run for 2 s. A small one that may be merging tiles is cancelled in any case. An early round waits for the last sign-off until it is 2 s old.
- In a cluster of over 32 nodes, a team's size is about the square root of their number, and at least eight. In a close, twelve of a team's nodes gather its slices.
- Bands are cut again when one has grown a quarter larger than the mean. An earlier hour keeps its own bands for a late file.
- A light round has at most about 400 kB for each node, and 3 MB for each team.
- The copies that a publication takes over are shown beside the round, and again at its end if it has taken over 2 s, or a node has come or gone.

A *rebuild* counts every piece again, and starts from no tiles. The pieces go out in batches, and a slow node's go to its neighbours until it recovers. In so large a round, each node first adds up its own leaves. Idle neighbours also attempt the pieces of a node that lags. New copies pass over a node that has just taken more than half a second over one.
A coordinator that inherits a rebuild adds the receipts in steps to a *draft*, which no reader sees, and only the last step makes the version. Steps double while they succeed, and halve after a term in which none ended (`control/rounds/rebuild_steps.py`).
A rebuild that fails while the disks are short of room is called off, and `rebuild` says so. The version before stays.

Up to four days have a round at once, and up to eight if some are overdue or more urgent than the rest (`control/rounds/priority.py`). Days of the last week, and those that are asked for, signed off or published, come first.
Among them the longest wait wins, with a head start of 10 s for a day that somebody waits for. Other days that came in one file with three or more further days are taken for strays, and come last.

When files arrive faster than rounds can add them, they are added in *steps*. A step is a round of at most about 16 million packets for each core, or 1,500 receipts, and four times that if somebody waits for a publication. While the day stays behind, rounds double up to that size too.
Each step is committed, so the day's progress is kept whatever fails next. Steps halve after a term in which none ended. A node takes no new shard while it works on a background step.
While senders queue at most of the nodes, background rounds wait up to two minutes for a whole step to gather, since many small rounds would cost more.

One pass runs at a time, but for days of a few stray packets. It goes in steps. Before a task counts, adds or stores anything, it waits out a close, and its node's uploads and rounds for up to half of the time. A day's captures stay while it is owed a pass.

## Questions

A cluster has about eight roots, and a relay plans 16,384 tiles at a time.

| When | Then |
| --- | --- |
| A node fails, or takes over a second and three times as long as the others | Another holder gets its scans. If a root hasn't answered in a second, another gets the sweep too |
| The command is stopped | Its connection closes, and each node cancels the jobs that it has sent |
| Several analysts ask at once | A core takes turns among tokens, and then among a token's clients, scan by scan. Reads of a few rows have their own queue. A root with several clients spares the relays, and has other nodes of their teams lead. Equal jobs are worked out once, and a node remembers their small answers |
| A node is counting or adding | Wide scans and readings of captures get a tenth of its time. During a close they stand still, for up to 6 s. A client that has been asking for 3 s waits from the close's first signs |

## Many nodes

No node needs to talk to all the others. Heartbeats, lists of blobs and repairs go through one relay in each team. A relay passes a node's report on when it has changed, and otherwise in turns of 400 a second, so meters such as `cpu_s` can be 5 s old on 2,000 nodes. From 32 nodes up, control nodes hold no data and do no bulk work.
Nodes that start together pace their joins, so that all of them together ask about 40 times a second.
The calls for leases, receipts, stamps and sign-offs go through the same relays, in batches (`node/funnel.py`). A receipt lists each of its pieces, but the coordinator reads only their totals.

The cluster has a *backlog* while 150 uploads or more are open, and three for each tap that is sending. The nodes are then the limit, and no upload would gain from a quicker answer, so the coordinator sets the pace. It commits five times a second, has the relays pause between batches, and puts audits off for up to 30 s.
Calls that it has no time for wait on the relays. A busy control node answers a sender at once with the addresses of three other nodes, and the sender asks those from then on.

## Restarts and restores

| What has happened | What follows |
| --- | --- |
| A member returns while the others serve | It catches up from them, whatever its disk holds |
| A majority had stopped, and all are back | The members with the newest copies start first, and the rest catch up |
| A majority is back, and the rest stay away | The catalog goes on after 15 s. If the cluster can't serve without workers, those seconds begin when the first worker is up. The cluster answers once it [has heard enough nodes](../docs/recovery.md#after-the-whole-site-restarts). A disk that is empty, or older than another member or a worker remembers it, doesn't count towards that majority. Nor does a machine that they know to have been replaced. An absent member fetches a new copy when it returns |
| That absent member has not caught up, and the others stop again | It doesn't count towards their majority, since it may hold changes that they went on without. Start them. If too many are gone for good, replace those, and go on as if [most disks were empty](../docs/recovery.md) |
| Too few good disks are left for that | The catalog waits. Start the absent machines, or replace them |
| etcd's leader can commit nothing for 10 s, as when its machine loses large packets | Its node stops it and says so in the log. Another member leads, and this one joins again |
| etcd fails to start | The node tries its folder and a new one in turn, and meanwhile keeps the first as `etcd.suspect/`. Only when etcd has caught up in the new one does that become `etcd.discarded/`, which can be deleted |

A disk counts as old in a restore if it remembers none of the commits that the catalog has lost, although its node was up when the last of them was made and has been restarted since. Each node notes the newest commit twice a second.
A node that is new, or back after being given up on, counts among the journal's three holders only once three earlier nodes have recorded that. In a cluster of up to four, those that are up will do.
So a restore can count the nodes that may hold the journal's end, because a copy counts only on a node that the journal already names (`control/restore/journal_holders.py`).
A history that only absent nodes know may rest on the journal from before the catalog started, so that is kept until every node has been heard.

## Copies that keep machines apart

| A copy that only keeps machines apart | When |
| --- | --- |
| Moves to another machine | If that leaves its new disk 2.5% of its size for uploads, besides the [reserve](../docs/placement.md#when-disks-fill) |
| Is added to a stripe | If that leaves 5% |
| Is deleted again, if it was added | When its disk has under 2.5% left, and all of them before any capture [goes early](../docs/placement.md#what-is-deleted-early) |
| Moves back, if it had moved | Before any capture goes early, if its disk has under 2.5% left and the old one has room |

## Moves and audits

A large cluster has ten slots for each node, and a small one has 32 groups. Groups are made ten at a time on the same nodes. Each call between nodes names the label of the disk that it expects to reach, so a new machine at a dead one's address can't pass for it.
An audit's *section* is a day's snapshots, the journal, or the uploads of 4,096 consecutive commits.

| When | What happens to the slot |
| --- | --- |
| Its node is drained, given up on, or can't write | It goes to the emptiest node that keeps the zones and machines apart. A node that has already taken a quarter of the lost node's data is passed over while another has room. If no node can take it, it stays vacant |
| Its node has changed zone, or a zone has been added | It moves if its group now has too many in one zone |
| It shares a machine with another slot of its group | It moves to a machine that the group lacks, if the zones allow that and a node there has [room to spare](../docs/placement.md#machines) |
| Its node has no room for the copies that belong there | It goes to a node that has that room already, and keeps the zones and machines apart. Failing that, it is left vacant if the group's other nodes have room to stand in. If it comes back to the same node, it isn't left vacant again |
| It is vacant | It goes to a node that will have room once its surplus copies are gone, or that has room already if the group has vacated a slot for lack of it. If the group needs it for a stripe, and its other disks are filling, even a full node takes it |
| A new node has the address or the disk of a silent one | The new node takes it at once, and the old one is retired |
| A disk is more than 7% from its share of the data | Slots move until it is within 4%. A share is in proportion to the disk's size |

Disks are evened out after nodes are added, and otherwise only when a disk's difference from its share is over a quarter of the room that the average disk has left. That waits for a backlog to end.
The reason is that work on a moved slot reads over the network until its data has followed, which slows closes and drills. Each of three zones holds a third of
every stripe, so a zone with less disk than the others stays fuller. Only whole slots move, so the old data of a cluster that grows more
than about fivefold, or of one with only a day or two, may stay less even.

Evening out waits for other moves to end. After nodes are added, it doesn't wait if those have all stalled for lack of room.

Moves would also slow the rounds of a cluster that takes appends and whose machines are over 40% busy. Unless nodes have been added, such a cluster sends new appends to the emptier disks instead.

If a blob's slots are vacant or no longer safe together, other slots of its group stand in for them. If the group has too few machines
or zones for a stripe, each data shard gets three copies until it has enough again.

An *audit* compares the nodes' lists of their blobs with the records. A section is audited within `audit_every_s` of a change to its records, and
all sections are audited in turn. A group is audited at once when a slot moves, or when one of its nodes goes down, restarts or finds damage.

- A missing copy is fetched, or worked out from its stripe, at `repair_bytes_per_s` on each node. During a close, repairs get a quarter of that rate. A lost node's slots go to about ten others, and to a [slow](../docs/architecture.md#slow-nodes) one only if no other has room.
- Before a day's captures go, its newest matrices are read and checked at that rate or the scrub's, whichever is higher, and at full speed for full disks and `delete --captures`. A tile that has rotted in all copies is made again from the captures, which stay until it is, even on full disks.
- A node that finds damage reads its whole disk at a quarter of that rate. Neither that nor the routine scrub waits for a close.
- A damaged copy is kept aside until its disk has a new one, or for a day. If the disk has no room for both, it goes just before the repair, unless it may be the last.
- A copy that can't be read may be sound. So it stays until a new one takes its place, which needs room for both, or until no record needs its blob.
- A copy that is only moving gets a quarter of that rate, and [stands back for a close](../docs/architecture.md#what-waits-for-a-close).
- A surplus copy is deleted as soon as the blob is safe without it, and the copies that stay have been read and checked. It doesn't wait for the blob's other moves.
- A copy that is found on a node where it doesn't belong is used, and then deleted in the same way.

## Shares of a disk's reserve

| Work | May use |
| --- | --- |
| A shard that has been begun, a whole file that a node holds for a `PUT`, a download, or a repair | Half |
| Counting a capture, or the repair of the matrix whose captures are the next to go | Three quarters |
| Adding a day up | 95% |
| The journal | All of it. It is also the only writer that may pass `disk_bytes` |

On a large disk the last three rows leave those shares of 4 GiB, and may use all the rest. That is the room in which the oldest day gets its bytes, or the copies that a lost node had, so that its captures can go.
If it needs more, the captures stay and uploads wait. Add nodes, or use `delete`.

A control node keeps a further quarter of a reserve free for its catalog, and only the journal may use half of that. Nodes that share a machine and a file system, as under `cluster up`, count its room once between them.

Readers' temporary results, called *scratch*, and files that are still being written take up room, but no capture is deleted for their sake. A node deletes its scratch when its disk has less room than a control node would keep free.
So that large uploads don't crowd each other out, the files of 4 MiB or more that begin within 10 s must fit in the disks together. One such file may always begin.

## Pieces

A *piece* is a run of a file's bytes, cut at any byte. It is counted from its own bytes and the *carry* of the piece before it, which holds the
decompressor's state, a record that the cut has split, the interfaces, the last time seen, the number of packets and their identity.
A record counts in the piece that has the next one's header. The pieces' counts add up to those of one pass, and the limits below hold for the whole file.

Four fifths of decompressing zstd or gzip needs no carry, so a node does that part while it waits for one. That takes hypersum's own decoders, which accept only what is plainly sound.
libzstd and ISA-L judge everything else, so those alone decide which files are refused.

## The calls of an upload

| Request | Sent to | Does |
| --- | --- | --- |
| `POST /v1/open-upload` | Any node | Begins an upload or renews its lease, which lasts 30 s, or two minutes for a sender that can resume. Returns a ticket for the other calls, and the nodes for the next shards. A busy control node names other nodes to ask instead |
| `POST /v1/await-ready` | Any node of the group | Replies when the node is ready for another shard. The sender takes the first that is |
| `PUT /v1/shards/HEAD` | The shard's node | Stores and syncs one shard, of at most 64 MiB |
| `POST /v1/count-piece` | The piece's node | Counts it, and passes the state at its end, the *carry*, to the next piece's node |
| `POST /v1/protect` | A node of the stripe | Fetches the pieces as they arrive, and makes their parity or copies in the sender's place. A node with three stripes under way declines |
| `POST /v1/end-upload` | Any node | Checks the parity, the placement and the carries, and returns the acknowledgement |
| `PUT /v1/files/HEAD` | A node that kept the tap's last small file | Takes a whole small file or append, and does all of the above for it. `send` uses it below 256 KiB |
| `POST /v1/send-bundle` | A node that the lease names | Takes up to 48 files of up to 64 KiB under one lease, and returns the acknowledgement of each that it could record |
| `POST /v1/drop-upload` | Any node | Ends the lease of an upload that has failed |
| `POST /v1/ask-for-room` | Any node | Describes a file that was refused for lack of room, so that some [is made](../docs/placement.md#room-for-one-file). Returns why it must wait, or an empty string once it fits. Its fields are in `protocol/api/` |

## A request's memory

A whole file counts as 7 MiB and a shard as 5 MiB, or less if it has under 1 MiB. A call counts as twice its body. A token may hold up to three times what it leaves free.

## Merging additions

A round stores its new cells as one more addition. So versions of a day share all
the layers that they have in common. Merging joins the newest layers into one:

| Round | Merges when a tile would have more than | Or when its additions' bytes would pass |
| --- | --- | --- |
| In the background | 4 additions | A quarter of the base's |
| The same, if it adds under 1/512 of its period | 7 additions | 0.4 times the base's |
| One that somebody waits for | 16 additions | 32 times the base's |

A background round merges at most about 12 bytes for each new byte that it stores. It starts with the tiles that are nearest to the limits in the table's last row, and merges nothing in the minute after a sign-off.
Any round also writes a tile again if it would pass `tile_cells`, or if it gains more than one task can add, as under a late scanner.

## Indexes

| | |
| --- | --- |
| Size | About 16 bytes for each cell of an open day and of its last hour, on one node. They are mapped files, so leave the page cache that much |
| Made | Between rounds, and not during a backlog or a close. Until then a round reads the tile. An old tile gets one only when it gains cells a second time within two hours |
| Checked | Each group of 32 entries has a checksum, which is checked whenever the group is used. A damaged index counts as missing. `verify` uses none |
| Removed | After two hours without use, 20 s after its tile is written again, or when the disk has less than one and a half [reserves](../docs/placement.md#when-disks-fill) free |

## A piece's size

The sender aims at pieces of a tenth of the file, but of at least 16 and at most 32 MiB. The last run of four is half as long.
