# A node's memory in a backlog

**Problem.** The target is 1,024 MiB a core. With the same share of a day, the median node peaked at 908 MiB among 219 machines, and with 0.6.0 at 1,191 among 440. One node alone never came near that.

**A wrong guess:** that pieces, recipes and rounds fill it. Six nodes that took 63 million packets from 13 senders had at most 325 MiB in use, and one node that took them all had 222.
What grows with the cluster is connections. uvloop gives each a buffer of 256 KiB, which in a heap that has held pieces is resident before it is touched. TLS also keeps buffers as large as the largest message.

| One idle connection, by `mallinfo2` over 500 and 200 of them | MiB |
| --- | --- |
| After a small call | 0.27 |
| After a carry of 400 kB | 0.48 |

A sender kept every connection that it had ever made. In a backlog each sender uses most nodes, so a node has at least as many as there are senders.

## What bounds each part

| Part | Before | Now, MiB |
| --- | --- | --- |
| Pieces that wait, and their recipes | Two while they waited for carries, but any number that waited for a core. Recipes had 128 MiB | 256 with the next, which are lent by `memory.Loans`. A piece with no loan stays on the disk until its turn |
| Parity that a node makes | Three stripes, or 192 MiB | With no loan the node declines, and the sender makes it |
| A piece whose carry didn't come within 4 s | Its error's traceback held it until a full garbage collection | Freed at once |
| Senders' idle connections | Up to 4,096 | Each sender keeps its latest 128. With a sender for each node, that is about 100 |
| Other nodes' idle connections | Any number | [256 at each end](thousand-machines.md), or about 200 |
| Counts under way | Three | The same, or about 200 |

Nothing waits for a loan, so no chain of carries can deadlock on memory. Freed memory now goes back from 640 MiB, not 704, and is looked at twice as often.

| Option that lost | Why |
| --- | --- |
| The node closes idle connections | A sender may be reusing one at that moment, and would doubt a sound node. The end that opened it has no such race |
| A higher threshold for trimming the heap, since a file of 1.6 GB takes twice the page faults of 0.6.0 | 254,000 faults against 218,000. They are a fresh process's first touch of room for recipes, and not trimming |

On the six nodes, peaks went from 359 to 490 MiB to 344 to 427, and the nodes' CPU from 31.4 s to 31.6. Each is one run on a busy machine, where connections hardly count.

On the 219 machines, the highest peak in the backlog then fell from 1,188 MiB to 931, in one run each. Its rate was 0.39 million packets a second for each node, against 0.41, and equal runs differ by about 5%.

## A round's additions

All of a worker's tasks that only add to tiles started together, so that a close needs one call and one blob. That call holds the fetched cells, their sum and the blob.
So its memory followed the round, and a round that catches up may have 64 million packets for each core, or half as many again. On a day of mostly new cells, nothing else bounded it.
Now such a task takes places by what it adds (`plan/schedule.py`), and a core starts about 17 million words of keys at once. A close has far fewer, and still goes in one call.

One one-core node got 19 files of 5.3 million packets, drawn to make 80 million cells. Its memory, without mapped files, was read every 50 ms. Each figure is one run on a busy machine.

| | Most MiB before | After | The round before, s | After |
| --- | --- | --- | --- | --- |
| With no background rounds, a publication adds the last eight files | 895 | 572 | 11.4 | 10.1 |
| Background rounds keep up. Then come the indexes, and the bytes of twelve files | 630 | | | |

The second run was stopped at 8 GB of files. Several nodes were not run at this share, for lack of room. **Nothing shows that this was the cause** of the peaks on 459 machines, or of the four that were lost there.
