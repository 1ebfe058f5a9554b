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

MACHINES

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

4+2 needs three zones. With two, each piece has three copies, in both. A node makes those from the first, so the tap still sends each byte once.
If a zone goes during an upload, the stripes that had shards there are sent again as copies: an acknowledgement counts no shard on a node that is down.
