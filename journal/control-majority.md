# Restarting the catalog without every control node

## The problem

[The first gate](etcd-gate.md) waited for all three members whenever there was no leader. So with one control machine dead, a clean restart
of a second stopped every tap and analyst until an operator came, and so did a restart of the whole site. It also read etcd's private log.

No rule can both go on without the absent member and never lose a commit. Two good disks can look exactly like one that lagged and one
that was rolled back to a moment after the first stopped. What can be chosen is how narrow that case is, and what happens in it.

## Options

| | One dead, and a restart | One lagging and one old disk, all present | The same, with the holder of the last commits absent | Reads etcd's files |
| --- | --- | --- | --- | --- |
| Wait for all, and compare logs (0.4.0) | Never ends | No loss | Waits | Yes |
| Start etcd plainly | Ends after an election | Lost a write in 4 of 5 trials | Loses commits | No |
| **A majority after 15 s, by our own record of progress** | Ends in 16.8 to 18.9 s | No loss in 22 lagging faults, 5 with an old disk | Waits if the lagging member saw the other further on; otherwise loses commits | No |

The times are four restarts of real nodes on one machine, until `tap add` succeeded: 16.8 and 17.3 s for one node, and 18.4 and 18.9 s for both.
Five members don't pay them for a restart beside one dead machine, since three keep a leader.

Each supervisor asks its member for its revision ten times a second, and writes it into etcd's folder, so an old disk has an old record.
It also keeps the revision that each other member has advertised. An image is usually far older than the lagging member's stop, so that
member exposes it. Only what is synced is advertised, or a power cut would make a good disk look old.

Two cases are left, in which the nodes' memory of the last commit halts the cluster for a restore. One is in the table. The other needs a lagging
member and an image that are both within about 0.1 s of the newest disk, so that the records can't rank them. The log parser had no such gap.
The 15 s are a judgement and not a measurement: longer covers machines that boot slowly, and lengthens every such outage.

A new member is added as a learner and promoted by its own supervisor. The first gate rejected learners for *rejoining*, since that
throws a vote away. A new member has none to lose.

## Results

`python -m experiments.etcd_faults random --count 60`, on etcd 3.4.23 and a shared, busy machine. Its disk was full for up to two minutes of both runs, which wasn't planned.

| | Faults | Acknowledged writes | Lost | Worst time until all serve |
| --- | --- | --- | --- | --- |
| `--seed 1` | 60 | 5,005 | 0 | 49 s |
| `--seed 2 --members 5` | 60 | 9,135 | 0 | 32 s |

The first gate's worst was 10 s, in another run. I didn't trace these two, so the full disk is only a likely cause. There were no partitions and no real power loss.
The tests in `tests/ops/test_etcd_*.py` and `test_catalog.py` pass on 3.4.16, 3.4.23 and 3.5.16. No build of 3.6 or 3.7 was at hand: the renamed flag is
taken from etcd's documentation, and tested only against a script that reports that version.

## What went wrong on the way

- **A replacement folder on probation.** After a failure, etcd first ran in `etcd.new`, which was swapped in once it served. The first random run stalled for good:
  a kill before the swap sent the member back to its damaged folder, and the next fault emptied another. Now the new folder is the member's own at once,
  and the old one waits as `etcd.suspect`. It is put back if etcd fails before making a log, as with a wrong flag or a port in use.
- **Pages from two members.** With smaller pages, a read took its first from a member with a damaged key, was refused the second for its checksum, and got that from
  a sound member. One record was missing without an error. It could happen before too, beyond 1,000 keys. All pages must now agree on the number of keys.
- **The holder of lost commits.** When it returned to a majority that had gone backwards, it still didn't serve after 40 s, and only the five-minute watchdog would have replaced it. Members now count the starts
  that left someone out, and one that missed such a start fetches a new copy.

## The quota and the gateway

A read used to go through the log as a transaction with an unreached put, which etcd refuses over the quota. It now deletes a key that never exists, and reads
at the revision of that answer. That is one more round trip, and works under the alarm. Any member that sees the alarm compacts, defragments, and ends it if a tenth is free.

etcd limits a page only by keys. The first page asks for 128, and each later one for as many as would fill 2 MiB at the last page's sizes. A page that the
gateway refuses is asked for again at an eighth. One record of over 4 MiB can't be read before 3.4.17, and the error says so.

## Two members that join together

A run of the tests failed once because two of five members never served. Both had missed the founding and joined with empty folders in the same hundredth of a second.
In a new folder, etcd 3.4 asks each peer for its version before it answers such questions itself. A peer that is also starting accepts the connection, and neither request has a time limit. That is our reading of the hang, from its symptoms.
A test that starts both at one moment hung for its 40 s. Now the member with the higher number ends its etcd after 5 s and starts again, and the test passes in under 20 s.
A plain limit on the start was rejected, since absent members can rightly make a start take tens of seconds.
