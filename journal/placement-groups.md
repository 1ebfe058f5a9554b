# Stored placement groups, and one loop that keeps them true

Release 0.4.0 worked out a blob's place from a ring of names and lists of heirs, and let one machine's view decide what was deleted.
Run as an operator would into its second year, it lost data in several ways while `health` said ok: a replacement at the same address counted
as two copies, a changed zone moved nothing, retired nodes counted as silent, and one clock, one `cluster.toml` or six full disks deleted captures.
`tests/placement` has each of those as a scenario, on real nodes and folders under simulated time, and judges it from the files.

## What a record names

| Option | Why not, or why |
| --- | --- |
| Nodes, with heirs, as before | It knows nothing of free space. One node going out changed 156 of 159 groups |
| Nodes, with the records rewritten at each move | Manifests and receipt lists are immutable, and a year has millions of references |
| Slots with a fixed zone each | A nine-node cluster that loses a node has no spare, and two slots on one node can be two copies of one blob |
| **Slots on distinct nodes, with stand-ins** | The table is the only truth. Where it can't be made safe, each blob takes other slots of its group, by a pure function |

Stand-ins are also what lets a cluster of one grow to three copies, and a stripe fall back to copies on five machines, with no code of their own.

## How many groups

Few groups lose data seldom, and many even disks out finely. One slot for each node can't even anything out, and ten at random
make every loss of several machines likely to hit some group. So groups are made in sets of ten on the same nine nodes.
The first version only made them so, and a year of turnover scattered the sets. `python -m bench.placement_year` gives the share of
20,000 draws in which ten lost machines include three of one group, which is an upper bound on losing data:

| Moves | 1,000 machines: day 1 | Day 365 | 2,000: day 365 | Moved in the year, at 2,000 |
| --- | --- | --- | --- | --- |
| To the emptiest node, with a slight preference for neighbours; every disk brought within 4% | 1.3% | 6.1% | 1.7% | 124 TB |
| Strongly preferring like groups, and leaving disks within 8% alone | 0.8% | 2.2% | 0.6% | 86 TB |
| **The same, within 7%** | 0.9% | 2.3% | 0.7% | 90 TB |

The last leaves more room under the promised 10%. At 1,000 machines it misses the aim of 1% after the first week.
Nothing moves a slot only to reunite a set, which would be the next thing to try.

## What went wrong on the way

- **Swaps across zones.** Evening out swapped two slots of a group between zones. Blobs placed for the old zones then took stand-ins, so each wave
  came out unlike its plan. One run of 9 to 15 nodes needed five waves and ended 15% off. With swaps kept within a zone, one or two waves do.
- **Idle clusters used 4 of 32 groups.** Uploads compared four groups in turn and broke ties by name. The slots were then too large to even out.
  Ties are now drawn at random, and the order is shuffled, since neighbouring groups share their nodes.
- **A move looked like missing copies.** In the middle of a swap, a stripe's new places can overlap while its old ones are still apart. The audit now tries every tolerated loss ([C173](bugs/C173.md)).
- **The copies for an absent node filled the disks for good.** Slots, surplus copies and missing ones each waited for the others' room ([C143](bugs/C143.md)).
- **The journal took fewer copies when few nodes were up**, as tiles may. It can't be made again, so now only a tiny cluster allows that.
- **`health` went on reporting finished repairs for 30 s**, seen on real nodes. Two audits in a row that found the same ended the prompt ones. Now only work that changed nothing does.
- **A day fell due by the clocks of the nodes that took its first file.** It now goes by the agreed time.

Of about 250 random storms, one failed: a parity shard was absent at the moment that all was first safe. It didn't repeat, since its hash seed wasn't fixed.
A directed run showed that state, for a moment, where a stripe's data shards get full copies before its parity is made again. The check now gives the parity ten seconds.

## When to even out

Disks were evened out whenever one differed from its share by 1% of its size. [Late binding](late-binding.md) leaves a backlog uneven, at 2.3 to 7.5 GB a node, so on 120 machines the slots of 51 groups moved afterwards, on disks that were a fifth full.
The move took over six minutes. Tasks and jobs go to a slot's node, which then read over the network what it had yet to fetch, and tiles left their teams.
Nine closes in that time had their answers 2.1 to 4.1 s after the last acknowledgement, against 1.9 s before it, and a drill of the day took 108 s.

Even disks matter only because the fullest fills first. So unless nodes were added, slots now move only when a disk's difference is over a quarter of the room that the average disk has left.
On the same machines, ten closes then had their answers 1.8 to 2.4 s after the last acknowledgement, and a drill of a day that was 28% larger took 43 s.
That is one series each. The slow rounds of the first also had second attempts, which one slow host could have caused as well, so the gain is likely but not isolated.

It removes moves that gain nothing. It doesn't make a needed move cheaper: for that, work would have to stay with the node that is leaving a slot, and a group doesn't record which slot that was.

## The audit

The old audit listed one day's folder on every node, and did so for every day after any disturbance. Now the coordinator keeps an index of
all blobs by group. A changed section is listed on all nodes, which finds garbage and copies in wrong places. Everything else is done by group, on that group's nodes alone.

Blobs that describe their own placement would need no index, but a writer knows its slots only after its hedged writes end, and only the
records can show that every copy is gone. As Python objects, a week's stripes at 2,000 machines took 394 MB. Packed, they take 155 MB, and a year's tiles 180 MB.

An order to delete a surplus copy could arrive after its slot had moved back. So each order names the survey that it follows from, and a node
takes it only if that is the last survey that it answered.

## The cluster view

A member's stamp used to count within one term, so a new coordinator sent every node the whole roster: 38 GB at 20,000 nodes.
Stamps are now stored, and a checksum of the whole view catches a node whose copy comes from another history.
The lists of down and quiet nodes in each heartbeat became one compressed byte for each member, which is under 100 bytes for a zone of 6,667.

## The idle scrub

The scrub paced itself by bytes, so it read tiny blobs as fast as it could. Six idle nodes with 1,000 tiny files took 0.85 to 1.0 cores here.
Charging each blob 128 KiB brought that to 0.23, and 512 KiB to 0.20.
