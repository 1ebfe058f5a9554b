# A node makes parity while the pieces arrive

**Problem.** On 440 one-core nodes the slowest of 40 taps took 4.9 to 5.8 s, where sending its file once took 2.5 s. Each tap sent 70 bytes for a packet of 47, and the nodes were three quarters idle.
A node could already [make a stripe's parity](redundancy.md), but only after the stripe's last byte. That takes it about 2 s for 98 MB, so the sender was right to make its own.

**Roofline.** A tap that is its own limit needs the floor, its start-up, and the counting and commit after its last byte. With all its parity it needs 1.5 floors, which alone is the target of 1.3 floors and half a second.

| Option | Transfers for a stripe, beyond the four pieces | Verdict |
| --- | --- | --- |
| The sender makes both shards | 2, on the tap's link | Kept for a fast tap, for busy nodes and for the last stripe |
| Each holder forwards its piece to a parity node as it comes | 5 | Not built. A slow parity node would hold up the piece, and so the file's counting |
| Two nodes each make half of both shards, and swap halves | 5, and only 3 on one node | Not built. It needs state that two nodes share. It is the next step if one node proves too slow |
| **One node reads the pieces from their holders' disks as they grow** | 5 | Chosen |

The node adds each part as it comes, and passes both shards on as far as all four pieces have got. It checks nothing, since the sketches do that when the upload ends.
A stripe now takes a node's memory for as long as its sender likes. So a node that has three declines a fourth, and that sender makes its own.

At first a holder gave up on a piece that had no file after 3 s. But a draft gets its file with its first block, so the slowest links would have lost their help.

**The sender also misjudged its own pace.** It took each shard under way for half sent. But it sends them in turn, so early in a file it thought itself about half as fast again as it was. It now counts the bytes.

## Measured

Eighteen nodes in network namespaces shared four cores of a busy machine. Each could receive 800 Mbit/s. A tap with one core sent zstd files of 235 to 252 MB, and the floor is their time on its link.
The old and the new ran one after the other, once. The new times include the 0.08 s that [its start-up](cost-of-a-shard.md) has lost.

| The tap's link, Mbit/s | Floor, s | Before: seconds | Times the file | After: seconds | Times the file |
| --- | --- | --- | --- | --- | --- |
| 820 | 2.40, 2.55, 2.55 | 3.61, 3.66, 4.16 | 1.40, 1.31, 1.51 | 3.07, 3.06, 3.22 | 1.11 |
| 400 | 5.24 | 7.07 | 1.30 | 6.15 | 1.11 |
| 200 | 10.54 | 12.12 | 1.11 | 10.98 | 1.00 |

The last stripe's parity is the 0.11. The tap sends it while the last pieces are counted, sooner than a node would be done.

**Busy nodes paid for it.** Six nodes that shared four cores with the sender now made half of a 1.6 GB file's parity, and not a fifth. That cost them 558 ns a packet against 430, and the acknowledgement was hardly sooner.
So 70% of the nodes that were asked must be idle, and not 40%. They then made a seventh, for 446 ns, and the tap of 820 Mbit/s still sent 1.11 times its file, in 3.36 s. Each was run once.

**Not run on separate machines.** The sender reckons that a node gets through 75 MB of a stripe in a second. That is a projection from those machines' costs for each byte: they did 52 when fetching and sending followed each other.
If it is too high, a tap of 100 to 140 MB/s waits some tenths of a second for its second stripe. `experiments.send_variants` has both extremes.

## What a test found

An independent test made its own packets and counted them itself. All nodes were on one machine.

- **Shapes.** 98 files in 29 forms of zstd, gzip and plain, sound, cut or spoiled, went through `build` and `send`, and one of 4.7 GB through `send`. Every cell was right, also after two nodes were killed, and after an upgrade from 0.6.0.
- **The decoders.** 11,700 small files, seven in eight of them damaged, gave 0.6.0's bytes or a refusal where it refused. Random pieces gave the same, or asked to be read whole. Twelve spoiled zstd files without checksums that 0.6.0 had stored gave the same cells and packets.
- **Faults.** Three runs of about two minutes mixed `send`, pipes, `curl` and a watcher, while nodes were killed or paused and senders killed. Nothing acknowledged was lost or counted twice. Another run filled the disks' quotas.
- **Shared packets.** 360 cases of threads, rotations, merges, parts and conversions were all judged as the manual says.
- **`--max-mbit`** kept to 1, 8 and 30 Mbit/s within 2%.

It mended two faults in the watcher's compression of closed files. Both left a sound file on its tap, and so held the sign-off.

| The watcher said | Cause | Now |
| --- | --- | --- |
| "It was overwritten", at each try | Parity makes empty reads beyond a short last piece, which were taken for a file that had shrunk. The tests' pieces were smaller than one chunk | An empty read needs no bytes |
| "It expands more than 500 times" | A recorder's 2 GiB of reserved zeros shrank past a limit that the plain file isn't subject to | Such a frame is padded to a 500th of its content |

**What remains.** A watcher sends no appends while it sends closed files. With `--max-mbit 10`, one of 30 MB held them up for 24 s. (Closed files have since got a thread of their own.) Power cuts and far links were not tried.

**The changed tests** of uploads are as strict as before. But `test_handover.py` had come to let any zstd file be read whole, and then compared one pass with itself.
That is now allowed only for damaged files and small cut ones. A large cut file, and a file with bytes after its last frame, must be read in pieces.
