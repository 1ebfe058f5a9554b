# Questions, `hunt` and bytes against their targets

Each target has one row, with the best figure that was measured. A projection or a calculation is marked, and meets no target.

"459" and "219" are single runs of `bench.day` on that many one-core machines ([thousand-machines](thousand-machines.md)). The 459 had a full day, which is twice their share, and lost two machines during the questions. The 219 had their share, which is a quarter of a day.
The targets are for a full day on 1,000 machines, **which was never run**. Times are of the real command, with its start-up.

## Questions

The attempts are in [question-tree](question-tree.md). There are two rooflines:

- **Starting.** On those machines `hypersum --version` takes 0.17 s and NumPy 0.14, so 0.31 s is gone before any question.
- **Scanning** (calculated). A full day is under 0.1 s of 1,000 cores, and two levels of calls take about 0.2 s.

| Target | Best measured | Verdict | Attempts, and why the rest remains |
| --- | --- | --- | --- |
| A row in 0.5 s | 0.76 on 459; 0.42 on 219 | Missed on a full day | A reader needs no roster, and connects while NumPy is imported. The run on 459 was not traced. [Below](#one-row-against-060) has the client's own work |
| A column in 0.5 s | 0.83; 0.55 | Missed | The same |
| `top` in 0.5 s | 0.74; 0.38 | Missed on a full day | The same. Its list is stored |
| `host` in 0.5 s | 1.9; 0.75 | Missed | Six sweeps became four. It now gives bytes too, and their two sweeps wait for a second manifest. Sending that with the first was not attempted, nor was a trace on separate machines |
| `top -n 1000` in 1 s | 1.02; 0.57 | Just missed on a full day | Each band stores a long list. 0.6.0 took 25 s |
| The scanner's `host` in 1 s | 2.1; 1.1 | Missed | Its row is read three times, where it was five. It also has `host`'s second manifest. 0.6.0 took 6 s |
| `stats` of a /3 in 3 s | 0.88, for 20 million cells on 48 local nodes; 31 at [the large site](large-site.md), with 40 times a full day's cells for each core | **Not measured** on a full day | `bench.day` didn't ask it |
| `stats` of 5,000 addresses in 3 s, even with the scanner | 5.4; 1.5. With the scanner, 0.90 on that small day | Missed on a full day, where the scanner was **not measured** | The tree took it from 41 s. Why twice the share takes over three times as long was not looked into |
| `seen` of them in 3 s | 5.2; 3.6 | Missed | It took 24 s. A later run on 219 took 4.4, with 400,000 slices, so small tiles are now read through a list's gaps. That gain was not measured by itself. It still reads the day and then its hours |
| `export` of them in 3 s | 1.7; 1.3 | Met | It took 43 s |
| `top` and `stats` over 30 days in 10 s | 1.0 and 2.1 CPU-seconds for one core's shares | **Projected** at 5 and 9 s | The projection assumes the network's cost. No cluster has held 30 full days. At the large site, `top` of its day and 29 small ones was stopped after 37 s |
| `seen` over 90 days in 10 s | 0.2 CPU-seconds for one core's shares | **Projected** at 3 to 8 s | The same |
| With 30 analysts, the 99th percentile within twice those times | The slowest of 30 took 13.1 s, and the median 4.4, with 48 nodes and all clients on one busy machine | **Not measured** on separate machines | That machine's cores were the limit. A crowded root has other nodes lead, and that gain is only calculated |
| A close at most a fifth longer beside 30 analysts | 7.4 s against a median of 6.9; 5.3 against 4.7 | Met for one repeated question. **Not measured** for different ones | Nodes remember an answer, which flatters this. A steady reader waits from a close's first signs |
| A client's links and CPU don't grow | 3 to 6 links and 0.25 to 0.44 CPU-seconds on 48 nodes, but for exports | Met | `test_tree.py` counts the calls on two sizes. The client still makes the last sum of over 512 groups at both ends, and joins the hours of `seen --links` |
| A dead or slow node costs a second | 1.67 s with a node paused, against 0.88, once | Met in that run. **Not measured** for a slow node | With two nodes failing at a time on three cores, the slowest small question took 6.7 s |
| A cancelled command stops its work | The nodes were idle within a second | Met | |
| Ahead of DuckDB in every question | Ahead in all ten, by 1.06 to 28 times | Met | The 1.06, for `seen`, is within that machine's noise |
| Ahead of ClickHouse in every question | Ahead in seven of ten. A row takes 4.8 ms against 4.5, `host` 18.7 against 17.6, and the scanner's 56 against 50 | Missed in three | The scanner's `host` took 420 ms at first, on a larger day. `host` is 98 slices of about 350 µs, of which 75 are native, so its roofline is about 7 ms and the rest is Python. Four threads were slower than one |

## `hunt`

The attempts are in [hunt-speed](hunt-speed.md), [hunt-history](hunt-history.md) and [hunt-blind](hunt-blind.md). All networks are synthetic, and their truth is model-labelled. Only the company is a blind test.

| Target | Best measured | Verdict | Roofline, attempts, and why the rest remains |
| --- | --- | --- | --- |
| A full day and its week in 5 s | 29 s on 459 and 17 on 219, both with **no earlier day**. One node's share with its week takes 2.4 to 3.4 CPU-seconds in one process, and 6.4 to 9.5 on twelve nodes | Missed. **Not measured** with a week on separate machines | Decoding that share takes 0.4 to 0.7 s. A native pass took it from 7.8, and the reader's questions were batched. A stored profile would save under a third. Over half of a node's CPU is outside the pass, since each day's tiles lie on other nodes. Placing them together was not attempted. The 29 s is far above the projected 8 to 12 for a week, and is not explained |
| Every planted incident in its day's first ten | Company 48 of 49, and 46 of 50 on its first seeds. College 42 of 42 | Missed | Three corrections took the college from 30 to 41 of 42. The company lacks beacons, a slow scan and a tunnel. Those were not looked into, so that it stays blind |
| At most two findings on a quiet day | Company 1.0 and 1.5. Offices 0.12 to 0.71, and campus 1.5. College 2.2 and 3.0 | Met but for the college | It had 55. What is left is mostly laptops with a new address, and scanners that last for days |
| Both with a full day's background | With 5 million packets behind them: 17 of 17 and 0.6 findings; 14 of 14 and 4.8 | **Not measured** at that size | No rule goes by the day's total, and a test scales a small day's counts to 60 billion |
| An alert within 30 s | 5.3 to 15.1 s for eight, with two shares on one core, and 27.7 s as the follower started | Met there. **Not measured** on a full or dense live day | At 50 million cells a core a whole hunt is projected at 80 s, and only the glances would be in time |
| Nothing lost that `bench.hunt` found | In all nine rows of its one-way networks, the smallest event that is found is no larger than with 0.6.0 | Met, though a scan that lasts all week now needs `--all` | [hunt-history](hunt-history.md#checks-that-changed) lists what the new rules report otherwise |

## Bytes and services

The attempts are in [bytes-and-services](bytes-and-services.md).

| Target | Best measured | Verdict | Roofline, attempts, and why the rest remains |
| --- | --- | --- | --- |
| Ready within ten minutes of the last file | After a whole day's backlog and its closes, about 690 s on 459, and 125 on 219 | Missed after a backlog of twice the share | The cores were a third busy, so the same work would fit in about 230 s (calculated). Nodes now sum their own leaves first, and with other changes the 219 went from 247 s. In that run each step had 1,400 files. A pass now takes two after a success, which these figures lack |
| A close at most a tenth longer | 2.76 s against 2.62 for a full file, and 0.60 against 0.54 for a tiny one, on two nodes | Met for the first, and just missed for the second. **Not measured** by itself on separate machines | A pass stops before each computation, and one that has begun runs for 0.1 to 0.3 s |
| Both ways of counting are built | The second pass takes 12 to 19% more CPU, and publishes 6 to 12% sooner | Met | |
| A scan of every port exhausts neither memory nor disk | Under 240 MB in each node's main process for 48 hosts, and under 4 bytes a packet | Met | |

## One row against 0.6.0

On nine local nodes, `bench.day` gave 0.41 s for a row against 0.6.0's 0.32, and 0.42 against 0.32 for `host`. We blamed imports, which was mostly wrong.
The machine was too busy for times, so these are the command's instructions in millions, under Cachegrind:

| A row | 0.6.0 | Before | With the code of uploads imported only for an upload |
| --- | --- | --- | --- |
| With cached bytecode, as when installed | 909 | 896 | 870 |
| Without, as in a fresh clone under `PYTHONDONTWRITEBYTECODE` | 1,731 | 1,859 | 1,707 |

These are the milliseconds from asking for the manifest to the last reply. Three fresh clusters of each release ran in turn, each with nine nodes and 3 million packets, on two busy cores with the client:

| | 0.6.0 | Now |
| --- | --- | --- |
| The first row, 3 s after the publication | 32 to 64 | 96 to 221 |
| Later rows | 23 to 42 | 12 to 23 |
| `host` | 43 to 110 | 105 to 163 |

So a row on an idle cluster is quicker than it was. The likely cause of the rest is the pass over bytes, which 0.6.0 lacks. It begins about 2 s after a publication, and the benchmark asks after 3.
In two more runs a row's requests took 9 to 27 ms before and after the pass, and up to 90 during it. But the client shared the nodes' cores there, and one node with a core of its own showed no such rise. The benchmark itself was not repeated on a quiet machine.

`host` is slower because it also reads bytes, in a second round of jobs. That was not won back.
