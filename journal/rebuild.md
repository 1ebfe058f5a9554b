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
so they held 2.3 to 7.5 GB each, and the fullest set the time.

## Who waits for whom

These runs had 14 one-core workers with 49 million packets each, which the nodes' own machines had sent. Every answer was right, though of the traced run only the total was checked. This is that run, a rebuild of 33 s, from `experiments.traced`.

| Step | Took, s | An average core was busy, s | The busiest, s | Why it differs |
| --- | --- | --- | --- | --- |
| Counting | 15.5 | 10.4 | 15.3 | Nodes had 65 to 138 pieces, and needed 66 to 113 ms for each |
| Own sums | 1.9 | 1.4 | 1.9 | |
| The hours and the day | 15.4 | 9.5 | 14.5 | One machine lost a quarter of its time to its host, and three nodes sent it half of their copies |
| **Sum** | **33** | **21.3** | | |

Only 1.2 s of the tree's 9.5 are adding. A node reads about 100 MB, and sends 170 MB of copies. The tunnel and other processes take 3.8 s, the node's own TLS, Python and system calls 3.0, and the host withholds 1.4.
Scaled to 60 million packets, which is a projection, an average core has 26 s of work. **So the cores hold a rebuild just above the target, and the target is missed by much more**, because each step waits for its slowest machine.

A node sends all of a day's copies to the same two others, so that a tile's additions lie beside it. The three that sent to the slow machine ended their hours 3 s after most others, and the day's tasks waited for them.
So during a rebuild, **new copies pass over a node for 2 s once it has taken half a second over one**. The maker still holds every layer of such a tile. Other rounds place their copies as before.

Equal runs' counting differs by up to 4 s, and none of these attempts changes it. So each gain is that of the tree alone, as a share of the whole rebuild.

| Attempt | The tree, s | In all, s | Gain | Kept |
| --- | --- | --- | --- | --- |
| As it was, six runs between the others | 12.4 to 15.5, mean 13.8 | 30.1 to 33.5 | | |
| 12 tasks for each core at once, not 4 | 18.4, 17.2 | 35.7, 35.1 | -13% | No |
| No own sums, whose 1.5 s are taken off here. The tree then needs a third level | 15.4, 14.2 | 33.6, 31.9 | -3% | No |
| No second reads, copies or attempts for 5 s | 12.7, 11.7 | 30.6, 30.8 | 5% | No. A paused node would cost those 5 s at every level |
| **Copies pass over a node that lags**, five runs | 11.9 to 13.1, mean 12.5 | 28.8 to 31.4 | 4% | Yes |
| The same, and a node lags from 0.3 s | 13.2, 12.0 | 29.4, 30.5 | None more | No |
| The same from 0.5 s, with 2 tasks for each core | 12.7, 11.1 | 27.5, 27.1 | 2% more | No. It is within the noise, and would change closes too |

### Evening out the pieces

Late binding gives pieces to whichever nodes are ready, and parity to the rest. So we had the heartbeat carry the nodes' mean during a backlog, and had a node that was well over it offer to take only parity.
A sender then passed that node over for pieces, but only for a few seconds. Each row is one run.

| A node takes only parity | Pieces on a node | Counting, s | Rebuild, s | Backlog and publishing, s |
| --- | --- | --- | --- | --- |
| Never | 57 to 200 | 16.7 | 31.5 | 118 and 6 |
| At 10% over the mean of pieces' bytes, for up to 4 s | 73 to 134 | 14.6 | 30.2 | 135 and 4 |
| At 15% over the mean of counting's CPU time, for up to 2 s | 65 to 138 | 17.0 | 30.5 | 123 and 8 |

The last two rows also have a backlog's steps put ahead of new shards, which by itself had shortened a backlog.
Both rules evened out the pieces, but gained under 5%. The node with 200 pieces was a fast one, and the slow ones with an average share took nearly as long. The backlog was slower, probably because slow nodes had to take more pieces.
So neither is in use, and `experiments/even_pieces.patch` keeps the second. On 120 nodes the pieces were more uneven, so both the gain and the cost may be larger there. That was not measured.

Running the tree beside the counting is still not built. It could use the time that is now spent waiting, a third of the whole, but it can't get below the cores' 26 s.

## On 219 machines

A traced rebuild took 58 s. Counting began after 3 s, and took the median node 14 s and the slowest 32. Own sums began 2 s later and took 3, and the tree took 16.

**The slowest nodes were counting other nodes' pieces.** Our first guesses were slow machines and slow disks. But three nodes were called slow as the rebuild was planned, and all had recovered within 0.3 s of its first count.
Each of the ten last nodes had 14 to 37 pieces whose carries lay elsewhere, nearly all on those three. Such a piece is made from parity, and took about 1 s against 0.15.
Now such a piece goes back to its holder if that has recovered by its turn. Without them, the slowest node of that trace would have needed 22.5 s. That is a projection, and a node that stays slow costs what it did.

**The coordinator worked while the nodes waited.** It listed every piece before it sent one, and checked none until all were back. That was 5 s here, and grows with the day. Now the receipts go in batches, which overlap.
These are virtual seconds to gather 138,240 pieces among the 1,000 stand-ins of `bench.control_plane`, changed so that a piece takes 0.1 s and the coordinator's CPU moves the clock:

| Batches | Three runs, in turn | The coordinator's CPU, s |
| --- | --- | --- |
| 1 | 27.2, 26.4, 27.1 | 8.9 to 9.8 |
| **6** | 21.3, 20.9, 21.2 | 8.2 to 9.5 |
| 12 | 20.4, 20.4, 20.7 | 9.3 to 12.1 |

Each batch costs a relay a connection to each node of its team, which that model leaves out. So there are six.

**The tree was left alone.** Its 17,000 handshakes are 80 for each node. In the first level the median core was idle for under 5% of the time, with half of it going to the kernel and the host, so only fewer bytes would help much.

## After a change of rule

No stored carry fits a new counting rule. Each piece used to fetch and walk all the pieces before it, which was quadratic in a file's size. Now it asks the node of the piece before for its carry.
That node asks the one before in turn, walks its own piece once, and keeps the result on its disk until the next audit. So no piece moves, and each is walked twice in all.
The name of a remade carry is a digest of all that it was made from, so a reader's job can't plant a false one.
