# Whether etcd's files are bounded

## The problem

In a fault run, three members held 25 MB, later 35 MB, and 41 MB after eight minutes. Nothing showed that it would stop.
Even an idle cluster writes: the coordinator commits twice a second, and the standbys' reads go through the log.

## What bounds each part

From etcd's maintenance guide, and from the source of 3.4.23. The defaults are the same in 3.5.16.

| Part | Bound |
| --- | --- |
| The log | Five files of 64 MB are kept, and a sixth is allocated ahead. Every 30 s etcd purges older ones that a snapshot covers, and we snapshot every 5,000 entries |
| Snapshots | Five, together under 1 MB. A database fetched from the leader is renamed into place |
| History | The leader compacts every two minutes, to the revision of two minutes before |
| The database | Freed pages are used again, but the file shrinks only if it is defragmented |

So eight minutes could show only growth: the first log file was far from full.

## Measurements

`python -m experiments.etcd_growth`, with etcd 3.4.23 on tmpfs. A day is 60,000 receipts of 1,500 bytes, deleted a day later.
Real receipts of million-packet files took 1,336 to 1,818 bytes, and a published day's record 282. Every tenth day a member is killed and misses the day.
Each figure is that of the largest member, at the end of a day.

| Run | Log | Database | etcd's own memory |
| --- | --- | --- | --- |
| `--days 365 --history 2s --group 50` | Median 576 MB. At most 897 in the first half, and 834 in the second | 282 MB on day 3, 431 on day 11, and 464 from day 101 to the end | At most 2.0 GB, and 1.9 in the second half |
| `--days 30`, with every flag as shipped | 448 MB from day 4, at most 512 | 1,172 MB on day 9, 1,468 on day 30 | At most 0.9 GB |

These days last 12 and 30 s, which inflates every column. Several log files fill between two purges, and the last 10,000 entries, which
stay in memory, are all full of receipts. In the second run, up to four minutes of history are eight days of receipts, at 140 MB a day.
The first run shortens the history to make up for that. Its step on day 11 follows the first killed member.

At the real rate we project six log files and at most the first run's database: about 0.85 GB.

## The choice

Nothing changes. Defragmenting would give back at most a few hundred MB, and stops a member while it runs. Keeping fewer log files
would save about as much.

What is not bounded is receipts that are never published. About 60 full days of them would reach the quota of 8 GiB. By etcd's source it then refuses
every transaction that has a put, which ours all do, until the alarm is disarmed by hand. We have not run that. `health` is critical from the first late day.
