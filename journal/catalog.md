# The catalog's interface: one compare-and-swap

## The problem

Receipts, pointers, membership and the coordinator's term need one consistent home, on SQLite for one machine
and on etcd for several. The coordinator must be replaced within about 3 s, even if its machine also held
etcd's leader, and one that wakes from a pause must not be able to write.

## Options

| Interface | Verdict |
| --- | --- |
| etcd's own: leases, watches, a comparison for each key | SQLite would need all three written again. Earlier trials also showed leases to be wrong both ways: one of 10 s lived for 20 after a change of leader, and a paused leader revoked live ones in 3 of 4 trials on etcd 3.4.23 |
| **`read(prefix)`, and `commit` if the head is unchanged** | Chosen. The head's value is new in every commit, so one comparison fences, orders, and lets a retry know its own write. A head that stops changing is the only failure detector |

The cost is that commits are serial, so the coordinator groups them.

## SQLite: a paused writer

A process stopped by SIGSTOP in a transaction holds the file's lock for as long as it is stopped, and no
timeout in another process can take it. A standby could then never take over, and a busy coordinator is in a
transaction for much of its time. Shorter transactions only make this rarer. So the locks are held by a small worker process
in its own session, which takes the whole request before it begins. A test pauses a busy writer 20 times, and
commits from another process each time. `build` has its folder to itself, and skips the worker's 60 ms start.

The journal is a rollback journal, not a write-ahead log, so that analysts can read a folder they can't write to.

## etcd: hedging, and the election timeout

A request to a paused member, or forwarded to a paused leader, hangs for 7 s. Any fixed timeout is either too long for
that or too short for a slow disk. Since every request may be repeated, a slow one is sent to the next member
every 0.25 s and all attempts stay open. Large requests wait longer in proportion, or the repeats would slow them.

From losing the leader's whole node to the next commit: `python -m experiments.etcd_faults failover --count 24`,
etcd 3.4.23, with the three members, the client and six busy loops on three cores. Median and worst of 12:

| Election timeout | SIGKILL | SIGSTOP |
| --- | --- | --- |
| 500 ms | 0.87 s, 0.99 s | 0.96 s, 1.09 s |
| 700 ms | 0.94 s, 1.51 s | 1.10 s, 1.64 s |
| **1000 ms**, etcd's default | 1.46 s, 1.93 s | 1.25 s, 1.85 s |

I chose 700 ms from that table, which was wrong. Two more measurements, on a busy machine:

| Election timeout | The coordinator's node, also etcd's leader, is paused: until the next term (median, worst of 12) | Every sync delayed by 450 ms with `strace`: a member rejoins after |
| --- | --- | --- |
| 500 ms | not run | not within 120 s: moving the leadership kept timing out |
| 700 ms | 1.90 s, 2.09 s | 14, 32 and 47 s |
| **1000 ms** | 1.88 s, 2.05 s | 15, 16 and 26 s |

A standby watches the head for 2 s while etcd elects, so a faster election buys nothing. And an election needs two syncs
in a row, so a short timeout fails on slow disks. On those disks a commit took 1.2 to 1.5 s.

Reads are transactions with a put that is never reached, because plain reads can be stale after a pause before etcd 3.5.28.

## Costs

On a shared, busy machine, with 60,000 records of 1.5 KB in the catalog:

| | SQLite | etcd, three members, mutual TLS |
| --- | --- | --- |
| A small commit, median of 200 | 1.5 ms | 5.1 ms |
| Reading the head | 0.3 ms | 4.7 ms |
| Reading all 90 MB | 0.7 to 0.9 s | 2.5 to 2.7 s, in pages of 1,000 at one revision |

Neither database file has checksums, so each value carries an XXH3 of its key and itself. A bad one fails the read,
and on etcd the next member answers.
