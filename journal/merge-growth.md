# Merge growth: narrowing ranges against one tree

In a plain reduction tree the top task holds the whole answer, so it grows with the day. The planner cuts the key range at every level instead.
`python -m experiments.merge_growth` adds a whole day in one round both ways, with the same leaves, the same streaming task and a fan-in of 32.
The two days' summaries are compared, and the planned round is checked against its receipts as usual.

Inputs count both orientations. Memory is what Python and NumPy allocate for the task with the largest input, compressed inputs included.
Times are CPU seconds from one run on a busy machine.

| Packets | Tree | Level | Tasks | Largest input, cells | Its MB | Slowest task | All tasks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 300 million | ranges | 1 | 110 | 1.8 M | 33 | 0.20 | 14 |
| | | 2 | 81 | 1.5 M | 22 | 0.24 | 12 |
| | | 3 | 75 | 1.7 M | 100 | 0.40 | 11 |
| 3 billion | ranges | 1 | 881 | 1.7 M | 59 | 0.32 | 105 |
| | | 2 | 585 | 1.3 M | 14 | 0.37 | 80 |
| | | 3 | 519 | 1.7 M | 79 | 0.37 | 68 |
| 300 million | one tree | 1 | 31 | 16 M | 118 | 1.1 | 11 |
| | | 2 | 1 | 92 M | 891 | 4.0 | 4 |
| 3 billion | one tree | 1 | 48 | 65 M | 451 | 5.2 | 82 |
| | | 2 | 2 | 414 M | 3,522 | 22.7 | 40 |
| | | 3 | 1 | 430 M | 4,414 | 23.1 | 23 |

With ranges, ten times the packets gives seven times the tasks, and the largest stays under 2 million cells, 100 MB and half a second.
The slowest tasks of the three levels add up to 1.1 s. In the single tree they add up to 51 s, and its top task no longer fits a 4 GiB machine at a twentieth of the full day.

I expected the single tree to fail on time alone, since the task streams. It fails on memory too, because a task holds its compressed inputs and its output.
Reading them from disk would mend that, and not the time.

The single tree uses less CPU in all, 145 s against 253, but it makes only the day. The planned round also writes and summarises 24 hours.
The task with the most cells need not be the one with the most memory, since an IPv6 cell is wider. That would explain why the column wanders between 14 and 100 MB.
It did: with IPv6 cells weighed as four (band-weights.md), it stays between 30 and 40 MB.
