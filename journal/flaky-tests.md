# Tests that failed by chance

**Problem.** CI failed on a slower machine for a commit that had passed. One test was named, `test_a_large_file_is_compressed_about_once…`.
The part that runs on conda-forge's Python failed too, and what it printed was lost.

## The named test

**A wrong guess** was that a sound count of a first piece had been overtaken. That takes 1.25 s, and the logs show an upload of 0.4 s.
They also show one parity shard on two nodes. The sender had *raced* a node for the first stripe's parity, when it no longer held all that stripe's frames.
It made 1,164 frames of a file that has 660. With overtaking off and one reply held up for a second, it made 914.

A sender holds nine pieces' worth of frames, and drops the oldest first. So a frame that is made again pushes out one that is about to be read.

| Option | Times compressed, and seconds, in the tests' model with late parity nodes | Verdict |
| --- | --- | --- |
| As it is | 1.9, in 7 s | Kept |
| Read on only once every earlier stripe is kept | 1.2 to 1.4, in 26 s | The upload waits to save a core that is idle |
| Send each stripe's parity before the next one's pieces | Not run with late nodes. On a slow link, 1.8 for 2.3 | Too little for a change of order |

This was wrong too, and [F2](bugs/F2.md) has the cause and its fix. The conclusion then was that the sender is right, so the count moved to virtual time, with the same limit. **A limit:** where the cores compress seven times as fast as the link sends, or more,
the model compresses a file up to 2.3 times with no late node. The test doesn't cover that.

## How the others were sought

A machine that is busy all over slows both ends of a race, and found little. So single processes were paused at random, for up to 0.8 or 2 s.
In other runs the nodes held up one request in seven, for up to 0.35 s. That failed the named test in 1 of 30 runs, against none of 70 without it.
Nodes' logs were searched for tracebacks in tests that passed, too.

| Seen | Cause | Change |
| --- | --- | --- |
| A node of the run with 100 ended for no reason | Probably another test's signal. Two tests stopped a node, and stopped it again at their end. Process ids came round every 75 s, so that could end any process on the machine. One of them ran at the time, in both failures | They forget the id. The run now names the nodes that are down, and its test keeps their logs |
| A migration's fault run found a traceback | Housekeeping took the epoch of an empty name, from a receipt that had expired in format 1 | The product leaves those out |
| A traceback while a carry was made again, on Python 3.14 | There a thread's result can be taken before the calls that it left for the event loop | The product waits for the carry |
| `ask` failed on conda-forge's Python, every time | That lacks `os.memfd_create`, and only the quick tests run on it | The product asks the C library |
| `test_lost_sums.py` waited 30 s | It read once the node was quiet, and not yet down. Such a read does wait that long | The test waits until both other nodes call it down |
| One of 316 simulated tests took another course in a second run | A set of machines was ordered by their addresses in memory | They have a fixed hash |

The other 315 ended at the same virtual time, with the same random state, in another order and folder. That sample has all the quick ones, and one from each other file.
[C801](bugs/C801.md) is unchanged.

## What is still unknown

- Why the part on conda-forge's Python failed. It passed here, as did 30 runs of its demo with pauses. The named test may have failed there too, or a stray signal may have ended it.
  A failure to clear its scratch folders would also have failed it, and no longer does. CI now ends with the last lines of each part that failed.
- Why `test_lost_leaves.py` once hung, and `test_a_day_of_0_6_0_gains_them…` once failed. Neither recurred. A stray signal could do either.
- Whether the stray signal explains the run with 100 nodes. It failed in two of three runs before the change. Since then two have passed, and a third was cut off before its last step.
- Whether these can fail at CI's load. Each failed once, with 17 workers on 8 cores and a load near 280, and is unchanged.
  - With requests held up too: `test_a_day_is_rebuilt_though_its_carries…` saw one carry made twice, and `test_versions_numbers_sign_offs…` got version 4 for 3.
    `test_600_findings…` clicked an element that the page had just replaced, and a `cluster backup` took over 120 s.
  - The two longest fault runs passed the limit of 600 s. They take about 350 in CI on a busy machine.
- Whether a test depends on the hour. Reading found none. A run under `faketime` showed nothing, since most tests that start a process failed under it.

## The last runs

| Seen | Cause | Change |
| --- | --- | --- |
| The run with 100 nodes lacked one after its kills, before the stray signals were mended | Unknown. Its logs had gone. Three runs with four kills each passed afterwards | The benchmark also waits until a killed node has gone before it starts it again |
| A disk that was mounted over a running control node got that node's record of etcd | The node checked its disk, and only then began to write | The product checks once the temporary file exists, as it does for a label. After that a new disk makes the renaming fail |
| `test_stalled_heads_take_little_memory` saw 89 MiB, with 16 test workers on 16 cores | Not traced. In 48 more runs on busy cores it was 40 to 51, and nearly all of that spread came with the heads that are refused | None at the time. It did fail again, and is [K1055](bugs/K1055.md) |

One whole run logged every signal from Python that found no process. There were four, each just after its process had ended, so no other test keeps an id for long.

## Forcing races

Three more commits were refused, each for one test. Of the six failures that a tester then traced, four were the product's, among them [F1](bugs/F1.md), [F2](bugs/F2.md) and [K1055](bugs/K1055.md). The rest are [F3](bugs/F3.md).
Plain repeats had met none of them, so the next ones were sought by making each race go the unusual way. A module that every Python process loaded at its start did that, on a machine with a load of 80 to 350.

| What was forced | On | Found |
| --- | --- | --- |
| Nodes of several processes, one request in seven held for up to 0.3 s, threads that start late, and early tables | 1,723 recent tests with nodes, threads or processes | Only [F11](bugs/F11.md) |
| Late files published at once, and late tables | 469 tests with real nodes and versions | [F6](bugs/F6.md) |
| A thread's work ends before it is waited for, on Python 3.14 | 3,758 quick tests | [F5](bugs/F5.md), which was the product's |
| Nodes of several processes, and held requests | 94 slow tests | Nothing |
| No garbage collector, or slow threads | The tests of a node's memory | Nothing. The closest to their limits took 73 MiB of 100, and 295 of 400 |
| Another split of the files among the workers | About half of the newest tests | [F7](bugs/F7.md) |
| Each file backwards, after that was mended | 4,919 tests without real nodes | Nothing |

Two of these finds and one of a full run ([F9](bugs/F9.md)) were no races at all: a test depended on the tests before it. Workers split files anywhere, so that is chance too.
