# Who makes a capture's redundancy

**Problem.** Before its acknowledgement a capture must outlast any two machines or one zone. The target for that is 1.3 times the
*floor*, the time in which a tap sends its file once, and half a second. A tap's floor is its one core, so every byte of parity that it sends counts in full.
This replaces the choice in [capture-copies.md](capture-copies.md).

| Way | The tap sends | Nodes receive | Nodes send | Stored |
| --- | --- | --- | --- | --- |
| Each holder forwards two copies | 1 | 3 | 2 | 3 |
| The sender makes 4+2 parity | 1.5 | 1.5 | 0 | 1.5 |
| Each holder sends to both parity nodes | 1 | 3 | 2 | 1.5 |
| One node fetches the four pieces, keeps one parity shard and sends the other on | 1 | 2.25 | 1.25 | 1.5 |

These are times the file, by arithmetic. We built the second and the fourth. Reed-Solomon lost last time because a rebuild had to gather fragments.
With whole pieces as the data shards, a rebuild reads each where it lies. With its carries and leaves a capture takes 1.64 times its size, against 2.3.

## On separate machines

The slowest acknowledgement in seconds, with one-core machines. [pieces.md](pieces.md) has the set-up and the rest of the runs.

| | Eight equal files of 245 MB on 24 nodes; floor 2.2 | The largest of eight has 704 MB; floor 6.1 |
| --- | --- | --- |
| The sender makes it all | 5.3, 5.1, 5.4 | 14.0 |
| Nodes make it while the counting keeps up | 6.0, 5.0, 5.8 | 11.5 |

When every tap sends at once, the nodes are the limit. A node then needed 2 to 3 s for one stripe's parity, against 1.3 s when idle, and slowed its own walks. A large file goes on alone, and then its
tap's core is the limit. With 120 nodes, leaving all but the last two stripes of the equal files to nodes gave 9.3 s, in one run soon after a backlog.

**Chosen: both.** The sender sends its pieces first. It leaves a stripe's parity to a node if at least 40% of the nodes that it has lately asked were idle, and if the node would be done
before the sender is. So nodes make most of a large file's parity, and none in a backlog. [late-binding.md](late-binding.md) has the later runs.

Before that the coordinator judged idleness when it placed a stripe, seconds too early. Two other rules didn't work. At first a sender took the parity back whenever it was several pieces ahead of the counting. But one late piece gave it such a lead for a
moment, and a 1.6 GB file then paid for four stripes on its link. And a short file's sender always made its own, so that the slowest tap's parity left 1.6 s
after its last piece was counted.

## The code

The code is RAID 6's. Its one loop adds a multiple of a buffer to another, and makes both parity shards of 232 MB in 0.05 s. `pyeclib` would have put its own header on
every fragment, so that a data shard was no longer the file's bytes. A sender makes parity as it sends it, and so holds no shard in memory.

## Checking a sender's parity

A tap is not trusted, and fetching the pieces to check its parity would cost as much as making it. So every node sums random halves of its shard's
64-byte blocks, forty times. Sums are linear, so the six *sketches* of a true stripe form a stripe too, and those of a false one do once in 2^40.
Forty sums would be twenty additions for each byte. Instead each block goes to one of 256 buckets in each of five tables, and the sums are
folded from those. That takes 0.047 s for 232 MB, or 14 ns a packet with the parity.

The seed has to be unknown to the sender. Drawing it after the upload would cost another round of calls and another reading. We derive it from the cluster's
secret and the upload's id instead. A sketch would give the seed away, so it travels encrypted. Parity that a node has made is checked in the same way.

## When a zone is away

4+2 needs three zones, and an acknowledgement counts no shard on a node that is down. At first each piece then got three copies, and stripes that had shards in the lost zone were sent again.

That was dear. With a zone of 120 nodes paused during a close, the slowest upload took 32.8 s. Six went on finding out, and thirteen on moving three copies over 78 nodes.
The rest went on sending some pieces twice more.

| Way, with two zones left | Stored | What was sent before | Outlasts |
| --- | --- | --- | --- |
| Three copies | 3 | Is sent again | Two machines or a zone |
| 4+2, with three shards in each zone | 1.5 | Stays | Two machines, but not a zone |
| A code of 2+2 | 2 | Is sent again, and the format changes | Two machines or a zone |
| **4+2, and each zone has a second copy of one of the other's shards** | 2 | Stays | Two machines or a zone |

We chose the last. The receipt is that of an ordinary stripe, so the audit moves two shards and deletes the copies when the zone returns, with no new code.
The coordinator is often in the lost zone, so a sender also leaves a zone by itself, once two of its nodes have failed and none has answered while others did.
With 9 of 27 separate nodes paused, the slowest of nine taps took 8.1, 8.2 and 7.6 s, where the target is 8.5. With 6 of 18 cut off by a partition it took 9.5 s, against 9.0.
On 120 nodes the median tap took 9.6 s and the slowest 12.8. That one had probably moved a slow piece back to a paused spare, so a sender now forgets a lost zone's spares.
