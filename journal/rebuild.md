# What holds a rebuild

A rebuild counts every kept piece again and adds the leaves from nothing. The aim is 25 s for 60 million packets a node.

## The trace

On 120 one-core machines with 22 million packets each, the first version by pieces took 39.9 s, and 0.4.0 took 35.2 s.

| Step | Took | Least | Why |
| --- | --- | --- | --- |
| Counting | 21.5 s | 5.6 s, at 0.25 µs a packet on an average machine. The slowest machines take twice that. | 107 of 117 nodes were done by 13 s. The rest was neighbours queueing for the pieces of one slow holder, at 3 to 6 s a piece. |
| The tree | 17 s | 1.3 s of arithmetic a node, and 66 MB through each link at the first level | Four levels, about 550 reads and 170 handshakes a node. Nodes were idle for 45% of the time, between levels. |

## Options

- **Neighbours help with every node's last pieces.** This was a wrong guess. Sending a piece costs its holder about as much as
  counting it, so 168 offers of help for each node slowed the holders that they were meant to relieve. A node now hands pieces
  over only when it is slow, and those who help read them from parity, not from the slow holder.
- **Each node first adds its own leaves of each hour** (`plan/own_sums.py`). Every band reads a slice of every leaf, so a full day
  on 1,000 nodes would take 45 bands times 190,000 pieces in reads. With a node's own sums first, the reads follow the number
  of nodes and hours, whatever the size of the files. It costs one more pass over the leaves, on the node that holds them,
  so it is used only from 16 leaves a node. It is best effort: a sum that doesn't come within 4 s is replaced by its leaves.
- **A large reply keeps its connection.** Replies over 512 KiB used to close it, because TLS buffers grow to the largest write and
  never shrink. The tree made 20,700 handshakes for that reason. A reply now leaves in parts of 128 KiB. On loopback, on a loaded machine, a
  2 MB reply then costs 11 ms of CPU at both ends together, in place of 32 ms. An idle connection holds 0.95 MiB at both ends together.
  Parts of 64 KiB gave 0.83 MiB, and of 256 KiB gave 0.99 MiB.

All three are in use. The first two have not been timed alone. [Benchmarks](../docs/benchmarks.md) has the figure with all of them.

## A full share on each node

These runs had 60 million packets for each of 9 to 20 separate one-core nodes, whose hosts withheld up to a fifth of each core. Equal runs differ by about 2 s.

| Step | Counted | Own sums | Hours | Day | In all, s |
| --- | --- | --- | --- | --- | --- |
| 12 nodes, with control nodes among them. Pieces are read once, past the page cache | 21.1 to 33.2 | 1.7 | 9 to 11 | 4.6 to 6.5 | 40.5 to 49.5 |
| Neighbours help only with plain fetches | 25.2 | 2.0 | 11.1 | 6.1 | 44.6 |
| **No help, unless a node is very slow** | 19.4 | 2.1 | 11.4 | 6.5 | 39.6 |
| 9 nodes that hold data, with late binding | 16.9 | 2.3 | 8.6 | 4.9 | 32.9 |
| The same. A worker has the same keys in every hour, and adds the day from its own disk | 15.3 | 2.4 | 11.4 | 4.3 | 33.5 |
| Nine other, slower machines, twice | 19.1, 18.8 | 1.9, 1.6 | 9.7, 8.4 | 4.7, 4.1 | 35.5, 33.1 |
| The same. Any worker may take any earlier hour's task, twice | 17.4, 18.7 | 1.7, 1.8 | 8.6, 9.0 | 5.9, 6.5 | 33.8, 36.1 |

**The target of 25 s is missed.** Help was a wrong guess again, and the last two ways gained nothing, so neither is in use. The cores and the tunnels hold it. This is an average node's core in the first of the last two runs:

| Line | Seconds | Why it is no less |
| --- | --- | --- |
| Decompression | About 7 | zstd is 55% of counting. Other builds of it gained [6% at most](build-speed.md#a-cheaper-zstd-again) |
| Walking, sorting and encoding | About 6.5 | No function has over 5%. Larger chunks, a smaller table and no table each changed it by 3% or less |
| Own sums | 1.7 | |
| Moving 386 MB out and as much in: tunnel, TLS, copies and disk | About 9 | Every leaf crosses once, and every tile has three copies. Bare TCP costs the receiver alone 5.7 ns a byte |
| Adding and encoding the hours and the day, with their Python | About 4 | |
| **Sum** | **28** | |
| Waiting for the node with most to count, and between levels | 6 | |

So even cores that were never idle would need 28 s. Running the tree beside the counting could gain 6 s at most, and was not built.
Nor can the counting be evened out: sending a piece costs its holder about 330 ns a packet, and counting it 215.

On 120 nodes, at `8477843`, a rebuild took 50 s: 27.7 to count, 2.9 for own sums, and 18.6 for three levels. The machines were half idle. The backlog before it had gone to whichever nodes were ready,
so they held 2.3 to 7.5 GB each, and the fullest set the time. Limiting a node's share of a backlog would trade one figure for the other, and was not tried.

## After a change of rule

No stored carry fits a new counting rule. Each piece used to fetch and walk all the pieces before it, which was quadratic in a file's size. Now it asks the node of the piece before for its carry.
That node asks the one before in turn, walks its own piece once, and keeps the result on its disk until the next audit. So no piece moves, and each is walked twice in all.
The name of a remade carry is a digest of all that it was made from, so a reader's job can't plant a false one.
