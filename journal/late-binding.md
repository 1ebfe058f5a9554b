# The slowest acknowledgement of a close

**Problem.** The target is 1.3 times the *floor*, the time in which the slowest tap sends its file once, and half a second. With 120 nodes, equal files took 5.9 to 6.3 s against 4.0.
We thought that the tap's core was the only limit, since it sends 1.5 times the file, and that nodes should make all parity. A trace showed three limits, and that cure made things worse.

All runs here are of `python -m bench.day` on 27 nodes and 9 taps, which are separate one-core machines. A file is 245 MB of zstd, and the floor was 2.0 to 2.4 s.
Each figure is the slowest tap of one close. A run's first close is on cold nodes, and equal closes differ by about 0.4 s.

## The roofline

CPU seconds for one file, with the sender's parity. The least is from bare TLS sockets on the same machines, and from the counting code alone on a faster one.

| Tap | Least | Spent | | Its three nodes together | Least | Spent |
| --- | --- | --- | --- | --- | --- | --- |
| The tunnel, 1.5 times | 1.25 | 1.3 | | The tunnel, 1.5 times | 3.2 | 4.1, with carries and the round |
| TLS and TCP, 1.5 times | 0.6 | 0.45 to 0.6 | | TLS, 1.5 times | 0.65 | |
| Start Python and import | 0.02 | 0.2 to 0.4 | | Decompress and walk | 0.65 | |
| Read the file three times, and add up parity | 0.13 | 0.2 | | Sort and encode | 0.1 | |
| 25 handshakes and 75 calls | | 0.2 | | The process, with disk and round | | 4.3 |
| **Sum** | **2.0** | **2.5**; 3.2 on a slow tap | | **Sum** | **4.6** | **8.4** |

The hosts took another 15 to 27% of a busy tap's time. So the limits are:

- **A slow tap's core.** It has a floor of 2.3 s, and so needs 0.35 s to start and at least 3.45 s to send 1.5 times the file. That is 3.8 s, and the target is 3.5.
- **The nodes' cores,** which are about 70% busy while the files arrive. A node's parity takes five transfers a stripe instead of two, or 2.9 s more of their CPU for each file. They can't take the taps' share.
- **The chain of walks.** It needs 0.7 s of CPU, and took 2.5 s and another 0.9 s for its carries, because the tunnel's work preempts a walk.

## What each change gained

| Step | Median tap | Slowest tap | Kept |
| --- | --- | --- | --- |
| As it was | 5.1 to 5.5 | 6.4, 5.3, 5.7 | |
| A receive buffer of 256 KiB, shards stop for a whole walk, and the sender makes all parity | 4.0 to 4.5 | 4.3, 5.0, 5.0, 4.8 | Yes |
| Late binding, with two shards a node and five streams a tap | 3.8 to 4.0 | 5.2, 5.3, 4.4, 5.3 | Yes |
| The same with eight streams; with four | 3.7 to 4.1 | 4.5, 4.8, 5.0, 4.7; 4.9, 4.7, 5.4 | Six |
| Six streams, and direct disk writes | 4.1 to 4.2 | 4.6, 5.0, 5.4 | |
| The same with HTTP buffers of 64 KiB | 3.6 to 4.0 | 4.7, 4.5, 4.6 | No |
| The same with eight pieces, not twelve | 3.9 to 4.9 | 5.2, 4.7, 5.8 | No |
| The same with three shards a node, 512 KiB, and four streams from the start | 3.7 to 4.5 | 4.9, 4.3, 4.2 | Yes |
| Most taps leave a stripe's parity to busy nodes; with sixteen pieces | 4.2 to 5.5 | 6.3, 5.3, 5.9, 5.3; 6.0, 5.4, 5.5 | No |
| The sender reuses its buffers, and starts with three streams | 3.9 to 4.2 | 4.6, 4.8, 4.9 | Yes. `send` costs 6% less |
| The same with HTTP buffers of 128 KiB and eight streams | 3.8 to 4.3 | 5.0, 4.8, 5.0 | No |
| One stripe's four pieces go first | 3.7 to 4.5 | 5.3, 4.7, 4.6, 4.8 | Yes |
| The same with chunks of 512 KiB | 3.6 to 3.9 | 5.0, 4.5, 5.4, 4.9 | No |
| Only a slow tap leaves its first stripe's parity to a node | 3.8 to 4.1 | 4.4, 4.6, 4.4, 4.9 | Yes |

The last four attempts each changed the slowest tap by less than 5%. On 18 other nodes and 6 taps, which were all slower, the last one gained nothing: eight closes averaged 4.65 s with it and 4.62 s without.
**The target of 3.5 s is missed on these machines**, by the first two limits together. With 120 nodes and a floor of 3.0 s, the slowest of 40 taps took 5.0 to 5.7 s, against a target of 4.4.

**Giving way did nothing before.** A node stopped reading shards during a walk, but the kernel's buffer grows to 31 MB, so the tunnel went on delivering. That also explains why
[a higher priority for walks](close-time.md) had gained nothing. With a small buffer the walks of a file took 1.6 s, not 2.5.
A sender more than 20 ms away keeps the kernel's buffer, which its streams need.

**The coordinator's plan was uneven.** Nodes got 49 to 197 MB, and each file waited for its piece on the busiest. The plan can't know who is slow at the moment.
So the sender asks the planned node whether it is idle, and otherwise asks all that could take its place, and the first with room wins. This is *late binding*, and costs about 2.5 small calls a shard.
It moved the median more than the slowest tap, which was by then held by its own core. With three nodes made ten times slower, a close's slowest tap took 5.9 s.

**Socket options.** With bare sockets we also tried `TCP_CORK`, Cubic for BBR, smaller segments, send buffers of 128 KiB to 4 MiB, and encrypting 256 KiB or 1 MiB in memory for each write.
A tap's CPU stayed at 1.1 to 1.4 s a file, and its nodes' at 2.3 to 2.9 s. These machines have no kernel TLS.

## Large files

Here nodes are idle and make most of the parity, and the chain is the limit.

| | Floor | Target | At first | With late binding |
| --- | --- | --- | --- | --- |
| 1.7 GB of gzip, beside eight smaller files | 8.6 to 10.6 | 11.6 to 14.3 | 19.1 | 13.6, 15.7, 13.9 |
| 1.6 GB of zstd, beside one of 0.9 GB | 8.7 | 11.8 | | 13.1, 14.9 |
| 10.1 GB of gzip, beside eight smaller files | 64.9 | 84.9 | | 85.3 |
| On 120 nodes: the gzip file of 1.7 GB; the zstd file | 11.3; 9.0 | 15.1; 12.2 | 15.3; 17.0, beside other floors | 17.8; 15.2 |

A gzip piece of 31 MB takes 0.13 s on the fastest machine and 0.21 s on average, so the 56 walks of 1.7 GB take 12 s. Over 80% of that is ISA-L's inflate, which no second core can share.
A zstd piece takes 0.18 s and its carry 0.05 s, which makes 11 s for 1.6 GB. So the chain alone is about the target, before the second that it waits for its first piece.
Only decoding from guessed block boundaries would break it, at three times the CPU. We didn't build that.

| Further attempt | Result |
| --- | --- |
| A node that waits for a carry counts as busy, and parity goes to wholly idle nodes | The zstd file took 14.8 and 13.3 s. Removed |
| The same, twice as strongly and six pieces ahead | 14.4 and 13.2 s. Removed |
| A sender holds back parity that a node can make, and gives a node twice a shard's time for it | It had made 28 of the 10 GB file's 76 stripes' parity itself, while the chain waited 14 s for pieces. Not timed on that file since |
| A round's tasks wait for a walk | On 120 nodes three walks had taken a second each, while a background round ran. Not timed by itself |

## A far tap

With 80 ms added to a tap and its link capped at 500 Mbit/s, 1.6 GB first took about 50 s, against a floor of 27.7. Fourteen streams overfilled the link, so calls were lost and timed out.
Two such failures in one zone made the sender [leave that zone](redundancy.md#when-a-zone-is-away), and send twice the file. Now any shard that is still moving vouches for its zone,
a far sender waits sixteen round trips longer, and it opens eight streams. The file took 30.9 s, and one of 245 MB went from 8.0 to 6.7 s.

## A sender with many cores

`send --done` of 2 GB in eight files to six nodes, all on one idle machine of 32 cores. Release 0.4.0 took 3.4 to 3.8 s, and 4.9 s the first time. Each variant ran twice.

| Variant | Seconds |
| --- | --- |
| A stream and a turn for each core, and all eight files at once | 4.1 to 4.3 |
| That, with the nodes' cipher imported beforehand | 4.3, 3.9 |
| **Chunks of 2 MiB from the start**, since threads queue for the interpreter at each | 3.4, 3.4 |
| Large chunks, and 64 streams; 16 streams | 3.3, 3.2; 3.7, 3.4 |
| Large chunks, and parity after all pieces; the kernel's own receive buffers | 3.3, 3.0; 3.4, 3.1 |
| **Large chunks, and no asking**, since six nodes have no spare to choose | 2.7, 2.6 |

The two in bold apply to a sender that has several cores and is within a millisecond of the nodes.
