# The table and the close on 219 machines

**The question.** On 32 cores that share one disk, a close straight after a backlog takes 5 to 12 s, most of it in uploads that wait for that disk.
So one machine can't say what [holding new shards](waits-of-a-close.md#the-backlogs-debt) costs a backlog, whether the table keeps up at a full share of cells, or whether a close still slows beside background work.
The smallest cluster that answers it is that of the run of 0.9.0: 214 one-core workers, five control nodes of four cores, 40 taps and a client.

**The answer.** Every answer was right, and bytes come far sooner. But **a backlog is slower than in 0.9.0, and the close straight after it takes twice as long.** The table's steps cause the second, and the hold a part of the first.

## The runs

All are single runs of `bench.day` at `6fff45d4`, one after another on the same machines, with `--nodes 219 --taps 40 --controls 5 --packets-each 1.1e8 --backlog-from nodes`. The first had 25.5 billion packets and 1.15 billion cells, and a floor of 2.2 s.
Its links were compared tile by tile with the truth. Of the table, only the total bytes and one service's were, beside the coordinator's own check against the receipts.

0.9.0 ran on other machines, a day earlier. These were slower: a packet cost its sender 245 to 266 ns against 206, and their hosts took 8% of the cores in a close against 4%. So differences from 0.9.0 of under a quarter show nothing.

| Seconds | Target | 0.9.0 | Now |
| --- | --- | --- | --- |
| Backlog | | 286 | 490 |
| Close straight after it | 8.8 | 15.0 | 32.2 |
| From then until bytes can be read | 10 | 506 | 82 |
| Two ordinary closes | 4.4 | 5.4; 7.4 | 9.0; 8.8 |
| Their slowest acknowledgements | | 4.4; 4.4 | 6.9; 6.7 |
| Bytes after three later closes | 10 | | 5.2; 6.3; 3.8 |
| `stats` of one service's bytes, after that | | | 14 to 22 |
| After the last acknowledgement: 2,000 packets a tap; a late scanner | 0.7; 2 | 2.2; 5.8 | 2.0; 5.3 |
| Close under `send --watch` | 2 | 12.9 | 3.2 |
| The coordinator and three workers killed; paused | 8.4 | 10.1; 11.3 | 8.7; 10.7 |
| `hunt`; the scanner's `host` | 5; 1 | 24 to 55; 2.3 | 33; 4.4 |
| `stats` and `seen` of 5,000 addresses | 3 | 6.2; 4.3 | 7.7; 5.2 |
| A worker's peak memory, in MiB | 1,024 | 1,054 | 1,115 |

## What each part costs

The second run adds no table until its day is published or a reader waits. The third also has no hold, not even 0.9.0's local one. `experiments/table_after_the_backlog.patch` has both changes.

| | As it is | Table afterwards | And no hold |
| --- | --- | --- | --- |
| Backlog, s | 490 | 432 | 346 |
| The nodes' ns a packet in it | 1,524 | 1,199 | 1,096 |
| Close straight after it, s | 32.2 | **8.5** | 22.7 |
| Of that, after the last acknowledgement | 20.0 | 2.1 | 12.0 |
| From then until bytes can be read | 82 | 266 | Not run |
| From the first file until bytes can be read | 604 | 707 | |
| Two ordinary closes | 9.0; 8.8 | 6.8; 6.7 | Not run |
| A worker's peak memory, in MiB | 1,115 | 1,067 | 1,227 |

- **The hold does its job, and costs the backlog a quarter.** With it and no table's step, the close met its target.
- **The table didn't keep up.** It had 1,655 of 4,633 receipts when the backlog ended. Steps of 400 to 500 receipts took 46 to 156 s beside the uploads, while one of 2,634 took 89 s alone. The round before the close took 29 s beside a step, and 6 without.
- **A large step seems to wait for a few nodes.** The median worker used 0.22 of its core while bytes were awaited, and the second of two like steps took twice as long. That step had the scanner's hours, which is a guess at the cause. Steps also made leaves again, in 51 warnings against 4 from the links' rounds, so some holders passed for lost.
- **Ordinary closes differed between the runs by 2 s,** though the change doesn't touch them. One slow tap decided three of those four. So it is open how much they have lost against 0.9.0.
- Slots of 52 groups were moved at the start, "to share out the first data".

## On one machine

`python -m bench.day local --nodes 20 --taps 8 --packets-each 6e6 --backlog-from nodes --file-packets 2.6e6` ran three times for each of 0.9.0 and `0da5d7c7`, in turn, on 32 quiet cores with one disk. Every answer was right.

| Seconds | 0.9.0 | Now |
| --- | --- | --- |
| Backlog | 12.4; 15.2; 12.2 | 26.8; 13.7; 12.3 |
| Close straight after it | 14.2; 10.7; 9.9 | 5.2; 11.3; 11.8 |
| Of that, after the last acknowledgement | 0.8; 0.5; 0.4 | 2.2; 3.0; 1.6 |
| Then bytes, and a service's | 13.5; 9.7; 16.5 | 6.5; 11.2; 7.8 |
| An ordinary close | 6.6; 4.9; 5.6 | 3.2; 3.0; 4.7 |

## What to do next

1. **Start no step of the table beside a backlog's rounds, and end one that a close finds running.** The close is the main job, though a reader of bytes would wait 100 s longer from the first file. The patch is not that rule: it would also keep live taps' appends from being compacted all day, and keep every leaf on disk until the publication.
2. Trace a large step's slowest band, and the leaves that it makes again.
3. Make the table's leaves cheaper. Without any step, a packet cost the nodes 1,096 to 1,199 ns, against 699.
4. One service's bytes take 14 to 22 s, since the question scans all rows.

[What came of the first two](table-steps.md) has its own entry.
