# Slow taps and the chain

**Problem.** On 219 one-core nodes the slowest of 40 uploads took 3.3 and 3.7 s beside a floor of 1.55, and up to 4.4 on slower machines. The close's target leaves it about 3.
Those two closes' logs gave this, in seconds from the command's start:

| | First byte | Pieces stored | Parity stored | Counted | Acknowledged | The tap's CPU, and what its host took |
| --- | --- | --- | --- | --- | --- | --- |
| The median tap | 0.31 | 1.75 | 2.33 | 2.51 | 2.68 | 1.74 and 0.49 |
| The slowest | 1.08; 0.55 | 2.94; 2.32 | 3.60; 3.16 | 3.41; 2.75 | 3.74; 3.33 | 1.75 and 1.84; 2.12 and 1.02 |

**Of the twelve slowest, about half waited for their own parity, and half for the chain.** A hop took 167 ms: 120 for the walk, and 47 for its carry of 1.36 MB. A sync took 8 ms, and the commit 75.
Nodes made the parity of 3 stripes in 240, since that needed 70% of the nodes to be idle, and in a close half are.

## Two ways to measure it on four cores

- **`bench.slow_motion`** runs the real programs. Each of 22 nodes and four taps gets a tenth to a fifth of a core, their clocks run five times slower, and a thread charges for each byte as a tunnel would. One tap has half the speed of the quickest. Before any change its closes took 4.4 to 5.0 s, and its quickest tap 2.5 to 3.6.
- **`experiments.close_model`** runs the real senders against a model of 214 nodes, in about a second. Its speeds were fitted to the closes above, so its 3.58 s for the slowest and 2.66 for the median are no test of it. **Its figures are projections,** each the mean of 8 or 12 closes.

## What each change gained

| The slowest acknowledgement, s | In the model | In slow motion |
| --- | --- | --- |
| Before | 3.58 | 4.33, 4.22, 4.20 |
| Two chains alone | 3.53 | |
| And a planned node keeps its shard | 3.36 | |
| **And a slow tap leaves parity to nodes** | **3.04** | **3.45, 3.71, 3.30** |
| All but the two chains | 3.19, and 3.04 with cheaper counting | 3.80, 3.27, 3.17 |
| All but the planned node | Not run | 3.47, 3.47, 3.70 |

Every slow-motion row has the [cheaper counting](one-pile.md), on a machine whose other work varied. The slow tap decides it there, so the other three taps show more of the chain. Their counts ended after 2.53 s before, and 2.43 now: 2.73 without two chains, and 2.78 without the planned node.
The nodes' CPU for a file rose from 5.7 to 6.5 s. About half of that is the slow tap's parity, and a quarter of these taps are slow.

**A planned node keeps its shard unless it is crowded.** [Late binding](late-binding.md) gave a shard to any idle node if the planned one had work. But the plan knows the nodes' speeds, so the idle ones are the slow ones that it has spared.
In slow motion a node of half speed got 1.1 and 1.9 pieces that way, in two runs, and now gets 1.0. In a backlog nodes are crowded, and nothing changes.

**A tap whose core is its limit leaves parity to nodes, however busy they are.** It knows that from how long its sockets would have taken more. A node declines in a backlog.
The first stripe goes only if even a slow node would be done in time. With a bolder limit the median taps asked too, and the close took 0.1 s longer. A tap that has asked once reckons with the usual node, which took a tap of half speed from 3.81 s to 3.45 in the model.
A tap with nothing else to send *races* the node, and sends that parity to spares. So a slow node costs it little.

**A carry has two halves, and so a file has two chains.** The decoder's state depends on no record, so a node decodes its piece into memory, and passes that half on before it walks.
A piece of 25 MB takes 42 ms and then 30, where both together took 68. That is 5% more of a piece's counting, and two more small calls, so a crowded node doesn't do it. The gain is the least certain of the three, since the carry's transfer stays in the longer chain.

| Smaller changes | Gain |
| --- | --- |
| A count of a file's first two pieces is compared with its shards. There was nothing to compare it with, so it was never overtaken | 10 to 13 s became under 6.2, in the tests' model of a node 100 times slower |
| A watcher looks every 0.125 s whether a followed file has been closed, and not at its next scan | Up to 0.375 s, by the constants. A rotation was already seen so soon |
| `send` collects garbage seldom | At most 20 ms of its start |

## What lost

All in the model, and none was built.

| Idea | Seconds, against the same without it | Why |
| --- | --- | --- |
| Five nodes each sum a range of a stripe | 3.12 against 3.08; with a tap of half speed, 3.33 against 3.45 | No node is then hot, but it takes 5.6 transfers for 5, and disturbs more walks |
| Two nodes each make half | 3.84 against 3.70 for five | |
| Most taps leave parity to nodes, with smaller stripes | 4.03 against 3.99, and the median 0.35 later | A node's parity costs the cluster about four times what a tap's does |
| Sorting gives way to walks | 3.98 against 3.99 | |
| Shards don't give way to walks | 3.06 against 3.04 | |
| Four or eight streams; sixteen groups to choose from | 2.99, 3.03; 3.00, against 3.04 | Within the spread |

**A wrong guess** was that the chain was the whole limit. With two chains and the race, but the old binding, slow motion got worse: the nodes that made parity were swamped, and a piece that was nearly counted was overtaken and sent again.

## Beside a failed node

In slow motion, one node failed 0.6 to 1.2 s into the close. These ran before the first pieces could be overtaken.

| Fault | Slowest acknowledgement, s |
| --- | --- |
| Paused | 3.71, 3.57 |
| Killed | 4.66 |
| Ten times slower | 7.04, 4.20, 4.72 |

The 7.04 was a third piece whose count had nothing to compare with. By the constants it would now be about 6.2, since a slow node still has 1.25 s and 2.5 usual times for its shard, and as long again for its count.

## What stands in the way

**The tap's core.** A tap that makes all its parity spends 930 ms, and its tunnel 800 more. None of the parts is large:

| Start | Cipher | Reading the file three times | TCP | Python: 23,000 records and 31 calls | The rest |
| --- | --- | --- | --- | --- | --- |
| 265 | 190 | 155 | 120 | 115 | 85 |

One reading for both parity shards would save 60 ms, but their streams would have to keep in step. Python 3.11 can't ask TLS 1.3 for AES-128. No import of the start that could go takes over 4 ms.

**The nodes' CPU is flat too.** Of a close's samples the tunnel had 28%, native loops 22%, Python 17%, libc 11%, the kernel 8% and TLS 5%. Nothing was changed there.

**A lone tiny file costs six nodes 35 to 60 ms, against a target of 15.** It makes no difference whether the tap sends three copies, one request or a bundle of one. It causes about 24 syncs. By the code six are its copies', four its leaves', six the journal's, and the rest the catalog's and the labels'.
So only a log for small blobs, shared with the journal, would reach the target. Beside large files its commit took 0.39 s on 219 nodes, where each file had four pieces of others searched for shared packets.

**The carry** could be a tenth as large, at a guess, if only the bytes that the next piece refers to went ahead. That would take 40 ms from each hop of the decoder's chain.

## Changed tests

- `test_idle_nodes_make_the_parity_that_they_can_have_before_the_sender` expects six delegated stripes of a large file, and not five.
- `test_a_node_writes_parity_before_any_of_the_pieces_has_ended` turns the race off, since it asserts that the sender makes no parity. The race has tests of its own.
- In the model of `test_spreading.py`, a node's parity no longer waits for the sender's own.
