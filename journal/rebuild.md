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
