# The runs of the fault checks

Every run in order, with those that failed or were void. [fault-checks.md](fault-checks.md) has the method, and the bugs under the numbers used here.

## The first runs

| Run | Faults | Outcome |
| --- | --- | --- |
| First, 4 clusters | 49 | All four stuck: bug 1 |
| 4 clusters | 243 | Bug 5 |
| 5 clusters | 501 | Bug 7 |
| 9 clusters | 1,109 | 51 cases of bug 9, and nothing else |
| Every worker's disk wiped, then re-sending | 10 | Passed |
| Whole catalog lost, then restored | 42 | Bugs 2, 8, 9, 10 and 11. Then the seed that had found 8 and 10 passed |
| One day, over 300 versions | none | Bugs 3, 4 and 6. Then blobs stayed between 7 and 12 MB over 328 versions |

No run gave a wrong cell, a mixed read or a false progress report. The 1,109 faults came with 50,203 acknowledged uploads, 23,396 reads
checked cell for cell and 3,042 versions. They were 225 kills, 213 pauses, 234 partitions (93 one-way), 100 empty, 56 old, 39 full, 44 slow,
19 failing and 57 bit-flipped disks, 64 kills inside a system call, 43 wrong clocks and 15 orderly stops. 499 hit a control node, 349 came
during a recovery, 75 took a zone, 25 took every node, and 23 lasted over 40 s. Full redundancy was back, and confirmed on the disks,
after a median of 7.4 s and at worst 51 s, on an overloaded machine. In the one run where it was followed, etcd's files levelled off at 16 MB for three members after about six minutes.

## The long run, and those after it

| Commit | Run | Faults | Outcome |
| --- | --- | --- | --- |
| e185cab | 8 clusters, seeds 1 to 8 | 1,009 | Passed, with one hang of the harness |
| e185cab | `beyond`, seeds 1 and 2 | 8 | Passed |
| e185cab | `catalog`, seed 2 | 6 | Passed |
| e185cab | `rounds`, 328 versions | none | Passed |
| adb8a67 | `catalog`, seed 2, started twice in one folder by mistake | - | Both void. One emptied the other's folder, and seven of its own nodes then refused the other's disks |
| b6128e9 | `catalog`, seed 2 | 6 | **Failed**: bug 13 |
| c18500f | `catalog`, seed 2 | 6 | Passed |
| c18500f | 6 clusters, seeds 1 to 6, `--count 25` | 156 | Passed |

The 1,009 faults came with 40,610 acknowledged uploads, 21,592 reads checked cell for cell and 2,476 versions. 453 hit a control node,
317 came during a recovery, 66 took a zone and 25 took every node. The 401 recoveries took a median of 5.4 s and at worst 35.8 s.

In seed 8, `strace` hung while detaching from the node that it had just killed: it waited for the main thread without reaping the others.
That node stayed dead for ten minutes under load, until `strace` was killed by hand. The same run then went on, and was judged whole.
`strace` now gets ten seconds to detach, and is then killed. Four `power` clusters, which kill nodes under it on purpose, needed that 12 times.

Comparing the manual with the code found bug 12. adb8a67 fixes it, and changes only how a restore takes tokens. The `catalog` run on it met bug 13,
which c18500f fixes. That bug depends on timing, so the evidence is a direct test that fails without the fix, more than the run that then passed.
Only a shorter mixed run was repeated after these two fixes.

## Power loss

A kill keeps the page cache, so none of those runs tested fsync. In `power`, each disk is an ext4 image in memory. A power loss kills the node,
shuts its file system down without flushing the log (`EXT4_IOC_SHUTDOWN`), and mounts it again. `commit=3600` and `noauto_da_alloc` stop ext4 from
saving data unasked. Before a run, each image must keep a synced file and lose an unsynced one. Power fails at each step of the work,
just after a client hears an acknowledgement or a publication, while fsyncs are delayed, and during recovery.

Three missing fsyncs were planted, each in a copy of the source, and run with seed 1. The unchanged source passes that seed.

| Not synced | Caught after | How |
| --- | --- | --- |
| Captures, stripes and leaves | 1 power loss | Publication waits for ever and names acknowledged captures |
| Tiles, manifests and archives | 3 power losses | A published day isn't found |
| etcd (`--unsafe-no-fsync`) | 1 power loss | The cluster halts, since the catalog has gone backwards |

Each makes the `if synced:` in `Draft.commit` depend on the blob's name, or adds the flag in `etcd/process.py`. A missing fsync of a
folder would probably pass, since ext4 commits every rename with any fsync. No write is torn or reordered.

## Past 32 nodes

`growth` starts with 29 nodes. Up to five join at a time, each time while a fault is in force, until there are 44. Between joins, and
after them, it draws the usual episodes. A zone that is given up on takes the cluster below 32 again, so control nodes take up bulk work and drop it.

## Runs of those two, and of the others again

Several ran at once on ten cores, of a machine that had other work.

| Commit | Run | Faults | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- |
| 655a462 | `power`, seed 1 | 25 | 8.7 s, 16.2 s | Passed |
| ae2e40f | `power`, seeds 2 to 4 | 183 | 9.6 s, 32.4 s | Passed |
| ae2e40f | `growth`, seed 1 | 52 | 10.7 s, 22.6 s | Passed |
| c3b4518 | `growth`, seed 2 | 60 | 8.5 s, 33.8 s | Passed |
| 2655bdc | `power`, seed 5 | 37 | 6.8 s, 14.0 s | Passed |
| 2655bdc | `mixed`, seeds 1 and 2 | 68 | 4.3 s, 12.3 s | Passed |
| 2655bdc | `beyond`, seed 1 | 4 | 5.0 s, 9.3 s | Passed |
| 2655bdc | `catalog`, seed 2 | 6 | 4.4 s, 6.3 s | Passed |
| 150afa1 | `power`, seed 6 | 21 | 5.6 s, 12.2 s | Passed |
| 150afa1 | `growth`, seed 4, to 41 nodes | 24 | 2.5 s, 9.7 s | Passed |
| 5e2f6a3 | `power`, seeds 1 to 3 | 38 | 6.2 s, 9.3 s | Passed |

The 304 faults of `power` included 218 power losses, 127 of them on every node, in which 5,218 files vanished or shrank. They came with
17,997 acknowledged uploads, 9,565 reads checked cell for cell and 1,149 versions. The 136 faults of `growth` came with 42 joins,
6,493 uploads, 3,335 reads and 394 versions.

## Someone else's faults

`clients` can't know when a fault is in force, so it lets any request fail. A cluster that served nobody until the faults ended would have passed.
Its report now counts new captures, versions and reads in each ten seconds, and a gap of over 60 s in any of them fails the run.

It was tried twice for five minutes, on 24 nodes with a network namespace each, under kills, pauses, partitions and full and emptied disks.
A zone was away for 65 s in each run, and in the second the cluster grew to 38. The longest gaps were 16 s for captures, 23 s for versions and 16 s for reads.
The second passed. The first had seven violations, all import errors in the clients, because the installed build was replaced under it.
Separate machines could not be had until [0.3.0](#after-the-last-fixes-of-030).

## The check of 0.2.0

Every run used an export of b2aa40a with its own native module, and the nodes' memory maps showed that they had loaded it.
Up to 15 clusters shared the 32 cores with the simulation, at a load average of over 130.

| Run | Faults | Uploads, reads of cells, versions | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- |
| `mixed`, seeds 1 to 8 | 1,009 | 49,805, 21,764, 2,978 | 8.3 s, 109.5 s | Passed |
| `power`, seeds 1 to 3 | 187 | 10,507, 5,222, 644 | 8.6 s, 19.6 s | Passed |
| `growth`, seed 1 | 52 | 2,238, 1,278, 160 | 5.6 s, 9.1 s | Passed |
| `catalog`, seed 2 | 6 | 643, 725, 50 | 4.7 s, 7.1 s | Passed |
| `beyond`, seeds 1 and 2 | 8 | 2,529, 1,037, 124 | 7.8 s, 12.6 s | Passed |
| `rounds`, seed 1 | none | 1,200, 399, 332 | | Passed |
| `mixed` beside 0.1.0, seeds 1 and 2, `--count 40` | 82 | 2,689, 1,837, 178 | 4.4 s, 13.7 s | Passed |
| Simulated `rounds`, seeds 0 to 4,999 | | | | Passed |
| Simulated `nodes`, seeds 0 to 5,999 | | | | **Failed** at seed 1878: bug 16 |

The slowest recovery came at the height of that load, after a kill and a pause. Its cluster went on publishing throughout. The history doesn't say
what was still owed, so overload is only the likely cause. With 15 clusters running, the long run injected about half as many faults a minute as it did alone.

In `rounds`, blobs less the allowance for receipts took 7.2 MB in the middle third and 7.4 MB in the last. etcd's files were still growing when it ended,
at 25 MB for three members. So a longer run was watched for eight minutes and 879 versions, and stopped unjudged: they took 35 MB after four minutes and 41 MB after eight.

For the run beside 0.1.0, a copy of `Machine.start` set `PYTHONPATH`. Every node began on e8bedb1, and every second one moved to b2aa40a at its first
restart. The clients were b2aa40a's.

Seed 1878 is one of 1,232 schedules that lose more than is tolerated. An upload stored its copies, and then waited 13 s to commit. Meanwhile every disk
was emptied, and the tap's re-send made sound copies and was acknowledged. A second later the first upload committed, and the receipt named its
copies again. No answer was wrong, and one more re-send heals the day. 0.1.0 has the same code.

### After the fix of bug 16

b432c89 refuses an upload whose id is older than that of the copies which it would replace. Ids are only as fine as a pulse, so two uploads that begin within half a second
still race, and a direct test shows it. Refusing ties as well would close that, but would turn away ordinary quick duplicates. We left it, since the first upload
would have to lose every copy, and one more re-send heals it.

On that source, `mixed` (1,009 faults), `power` (31), `beyond` (8) and `catalog` (6) passed, as did simulated `nodes` seeds 0 to 899 and 1878. The other runs above were not repeated.
A first start of `mixed` and `beyond` ended with its parent process after 46 s, with no failure and no verdict, and was started again unchanged.

That argument was wrong. No order of beginnings is enough: the upload that began later can lose its copies and commit last, and
`test_racing_uploads.py` failed that way with a gap of three seconds. Since 59dafc5 an upload must see its own copies after the commit of those that it replaces.

## The check of 0.3.0

Over 1,000 faults had passed on 0.2.0, and so did 103 more on new seeds. But every run had kept the operator's commands apart from each other and from growing files.
No day was ever sent to after its deletion, runs with restores deleted nothing, and `salvage` and `--give-up` met no fault. Three new tiers of the simulation mix them:

    python -m tests.simulation losses 0 500     # salvage, give-up and delete, with an ambush at each call or write
    python -m tests.simulation restores 0 500   # the catalog lost or rolled back, with deletions before and faults during the restore
    python -m tests.simulation drains 0 500     # the same, while up to three nodes are drained

Their first seeds found bugs 17, 18 and 21 to 25, and later ones 26 and 31, of which several gave a wrong matrix or lost an acknowledged capture. Bug 17 needed no fault at all.
The same commands on real processes (`--scenario losses`) found nothing: it runs about three days a minute, and its files don't grow. New mixes paid, and new seeds of old mixes didn't.

On separate machines a send hung for ten minutes (bug 32). A local power loss had been a kill, which closes connections. It now destroys them behind the firewall with `ss -K`,
so the other ends hear nothing. The first such run hung in the same way.

`flaky` adds machines that stand still again and again for 0.7 to 3 s, that lose 3 to 30% of their packets, or that have one of their processes paused or killed.
Nodes now have one, two or four cores. Before, that depended on the machine.

In seeds 101 to 106 of `mixed`, every recovery of over 30 s came while a node ran under libfaketime. That makes Python's threads spin for the interpreter's lock: four
busy threads took 3.0 s instead of 0.37 s. So a wrong clock here is also a very slow node, until its next restart. It stays so, as the harder test. It may explain the 109.5 s above.

| Commit | Run | Faults | Uploads, reads of cells, versions | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- | --- |
| 49f7950 | `mixed`, seeds 101 and 102 | 103 | 3,673, 2,473, 235 | 4.5 s, 10.8 s | Passed |
| about a3da44b | `losses`, seeds 1 to 3, 36 days | 64 | 3,157, 3,459, 313 | 2.3 s or less, 8.2 s | Passed |
| 5763c66 | `mixed`, seeds 103 and 104 | 141 | 5,338, 2,651, 346 | 6.4 s, 49.0 s | Passed |
| 5763c66 | `flaky`, seeds 1 and 2 | 54 | 3,292, 1,687, 217 | 5.7 s, 22.0 s | Passed |
| 64ecadc | `flaky`, seeds 3 and 4 | 75 | 4,383, 2,341, 265 | 4.2 s, 15.9 s | Passed |
| 64ecadc | `power`, seed 11, closing connections | 27 | 946, 695, 60 | 5.4 s, 8.9 s | Passed |
| 64ecadc | `power`, seed 12, half open | 26 | 1,111, 331, 91 | 4.8 s, 12.2 s | **Failed**: bug 32 |
| 84ef3b9 | `power`, seed 12, half open | 26 | 1,285, 716, 93 | 11.9 s, 19.1 s | Passed |
| 84ef3b9 | `mixed`, seeds 105 and 106 | 122 | 5,065, 2,481, 308 | 6.9 s, 81.3 s | Passed |
| 84ef3b9 | `beyond`, seed 11 | 3 | 668, 350, 40 | 3.1 s, 6.1 s | Passed |
| a8a0172 | `catalog`, seed 11 | 8 | 651, 679, 59 | 8.3 s, 10.3 s | Passed |
| a8a0172 | `growth`, seed 11 | 21 | 1,380, 762, 69 | 7.6 s, 30.9 s | Passed |
| a8a0172 | `losses`, seed 4, 12 days | 18 | 1,468, 1,388, 127 | 2.4 s, 12.0 s | Passed |
| 8fef9bc | `mixed` beside 49f7950 (0.2.0), seeds 107 and 108, then a rolling upgrade | 90 | 4,412, 2,180, 265 | 8.2 s, 44.2 s | Passed |
| 8fef9bc | `flaky`, seed 5 | 25 | 2,506, 918, 159 | 11.5 s, 118.4 s | Passed |
| f6c0934 | `catalog`, seed 12 | 7 | 951, 627, 79 | 32.2 s, 33.8 s | Passed |
| f6c0934 | `power`, seed 13 | 25 | 2,385, 816, 140 | 30.3 s, 66.2 s | Passed |
| f6c0934 | `mixed`, seeds 109 and 110 | 120 | 9,230, 3,191, 543 | 7.3 s, 184.2 s | Passed |

The last four shared eight cores with other runs, at a load average of over 100, and recoveries took up to 184 s. `power` and `mixed` were moved to eight other cores part way. After two more recoveries each, none took over 21 s.

| Commit | Simulated | Schedules | Outcome |
| --- | --- | --- | --- |
| 49f7950 to 5763c66 | `nodes`, seeds 6,000 to 9,499 | 3,500 | Passed |
| 8fef9bc | `losses`, 1,000 to 1,499; `restores`, 1,300 to 1,899 | 1,100 | Passed |
| 8fef9bc | `drains`, 500 to 899 | 400 | Seed 878 failed, as its operator drained one node at a time. It passes with the reviewed correction |
| bac04a7 | `losses`, 1,500 to 1,699; `restores`, 1,900 to 2,099; `drains`, 900 to 1,099 | 600 | Passed |

## After the last fixes of 0.3.0

Everything was run once more on an unchanged export of ca5684f, from seed 1. No run was repeated, and none broke a promise.

| Run | Faults | Uploads, reads of cells, versions | Recovery: median, worst |
| --- | --- | --- | --- |
| `mixed`, seeds 1 to 8 | 1,009 | 41,721, 19,516, 2,678 | 7.2 s, 30.4 s |
| `power` | 31 | 1,562, 844, 109 | 8.7 s, 12.2 s |
| `flaky` | 36 | 1,635, 963, 97 | 2.9 s, 10.0 s |
| `growth`, to 44 nodes | 52 | 2,261, 1,311, 166 | 5.5 s, 10.3 s |
| `catalog` | 8 | 616, 700, 52 | 4.6 s, 5.4 s |
| `beyond` | 4 | 1,045, 595, 54 | 4.7 s, 7.9 s |
| `losses`, 14 days | 23 | 1,201, 1,182, 102 | 2.3 s, 9.8 s |
| `rounds` | none | 1,012, 362, 326 | |

Seeds 0 to 499 of each of the five simulated tiers passed too. Earlier runs had used those seeds, and some had led to fixes, so they mostly show that nothing came back.
`mixed` took 19 minutes on 28 cores, at a load average of 60 to 90. No node's log has a traceback.

`clients` also ran at ca5684f against 24 separate one-core virtual machines in three zones, from a 25th. Three plans of five minutes each struck one cluster in turn.
A power loss there leaves connections open and drops unsynced writes. The histories were then judged again on another machine, with the same reports.

| Faults | Uploads, reads of cells, versions | Longest gap in captures, versions, reads | Outcome |
| --- | --- | --- | --- |
| Power loss on nodes, on a zone and three times on all. Each control node cut off, a zone paused for 65 s, the coordinator killed, and full and emptied disks | 1,566, 917, 90 | 6.6 s, 17.5 s, 8.1 s | Passed |
| Slow and lossy links, old disks, flipped bits, power loss on all, and two control nodes away | 1,675, 1,017, 79 | 13.0 s, 23.0 s, 10.6 s | Passed |
| Growth to 38 nodes during faults. Wrong clocks, one-way partitions, a zone cut off for 66 s, slow, full and emptied disks, and power loss on all | 1,567, 897, 116 | 8.1 s, 23.2 s, 9.4 s | Passed |

The first plan had failed at a718060, with bug 32. The second had also passed at 845ca91. At ca5684f no node logged a traceback or exited unasked.
The two gaps of 23 s are the wait for a run's first version. These histories don't record the faults, and nobody read the disks, so redundancy at the end is the cluster's own account.

`promises.md` was compared with the design, the manual and the changelog. It has all five promises, but lacks these:

| Promise | Checked by |
| --- | --- |
| A drain waits for a node that falls silent with the last copy; a running node's id and a far-off sign-off are refused | `cluster/test_mistakes.py` |
| A node that can't start fails its unit, and a mistaken address is refused | `ops/test_starting.py` |
| A backup replaces no file but a backup | `ops/test_maintenance.py` |
| Background rounds wait for uploads that are under way, but not for ever | `simulation/test_slow_machines.py` |
| Nodes work beside those of 0.2.0 | `cluster/test_upgrading.py` imitates two differences. The last real mix was at 8fef9bc |
| `send --watch` outlasts a lost catalog | `cluster/test_mistakes.py`, for the node's answer only. The whole was tried once by hand, and worked |
| A worker that can't join logs why | No test. It was tried once by hand, and worked |
| Idle connections keep no large buffers, and `cluster drain` reports its progress | No test |

## The check of 0.4.0

A first review found two bugs that lost data. A scenario with full disks lost a published tile whose copies were still [owed](tile-copies.md), and that feature was taken out.
The simulation could not have shown it, since its disks never fill. And more seeds of a test that passed at its one seed showed a restore dropping a capture across midnight, which a7c2975 fixes.

A second review, of cdc7be4, drew short sequences of sends of a growing file across midnight, deletions, backups and several restores. No tier of the simulation restores twice.
In 800 sequences no deleted capture came back. In 7, a restore admitted a version of the file that had been refused, because a re-send had since filled the deleted day. Its packets counted once.
The same sequences on 0.3.0 found bug 33, and a direct test then showed it in both. The long runs were stopped for it, unjudged.
Further sequences, in which some uploads fail before their archive, found bug 34. bff15e4 and a14e7dd fix the two.

A third review, of a14e7dd, found bugs 35 and 36 by reading, and direct tests showed both there and in 0.3.0. The long runs were stopped again, unjudged.
It also drew 1,740 sequences in which restores fail part way and are run again, with 2,835 restores that ended and 2,444 that failed. Four sequences went wrong.
One was bug 36. In one, a second loss of the catalog came before a restored day was published again, and that day's version 1 was given out twice.
In two, each failed restore took longer than the last, until the schedule ran out of time. Sixty more sequences were cut off unjudged.

An old disk can bring back an early copy that was refused and deleted, and a restore then gives it a receipt that adds no packet. The simulation's judge objects,
since the catalog names a blob that was once deleted. No count changes and nothing acknowledged is lost, and 0.3.0 does the same.

b880ea0 fixes 35 and 36, with the third review's two tests unchanged. On a14e7dd, 30 of their 65 cases fail. It also reads each note once: a14e7dd's sixth failed restore in a row
admitted five captures 258 times, and b880ea0's tenth admitted them 5 times.

A fourth review compared new files, re-sends and another tap's re-sends in 79 simulated clusters of one to seven nodes, with up to two killed or paused. In each, all were acknowledged or none.
It found that the archive for bug 35 could be put off for ever, which is bugs 37 and 38. a1c4fd2 fixes both, and the same tap's re-sends now wait for such an archive too.
The test of a new coordinator had passed without its fix, since the janitor wrote the archive first. It now fails without it.
Drawn sequences with re-sends from another tap and failed restores all passed: 5,006 on b880ea0, with 7,595 restores that ended, and 927 on a1c4fd2.

### The long runs

Each ran once, from seed 1, on an export whose native module the nodes' memory maps showed.

| Commit | Run | Faults | Uploads, reads of cells, versions | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- | --- |
| b880ea0 | `mixed`, seeds 1 to 8 | 1,009 | 71,534, 22,433, 5,081 | 13.5 s, 232.0 s | **Failed** one check in seed 1, below. The other seeds passed |
| b880ea0 | `power` | 31 | 3,540, 1,004, 310 | 15.3 s, 141.4 s | Passed |
| b880ea0 | `flaky` | 36 | 2,325, 1,028, 182 | 10.3 s, 21.7 s | Passed |
| b880ea0 | `growth`, to 44 nodes | 52 | 5,158, 1,273, 403 | 16.3 s, 113.0 s | Passed |
| b880ea0 | `catalog` | 8 | 685, 611, 51 | 4.7 s, 7.4 s | Passed |
| b880ea0 | `beyond` | 4 | 1,122, 391, 39 | 4.9 s, 7.6 s | Passed |
| b880ea0 | `losses`, 14 days | 23 | 3,382, 1,635, 372 | 9.1 s, 106.3 s | Passed |
| b880ea0 | `rounds` | none | 1,264, 380, 338 | | Passed |
| b880ea0 | `mixed` beside 0.3.0, seeds 1 and 2, then a rolling upgrade | 88 | 6,865, 2,427, 448 | 15.0 s, 65.2 s | Passed |
| b880ea0 | Seeds 0 to 499 of each of the five simulated tiers | | | | Passed |
| a1c4fd2 | `mixed`, seeds 1 to 3, `--count 12` | 42 | 1,089, 1,077, 63 | 4.0 s, 8.3 s | Passed |

Thirteen clusters, the simulation and the drawn sequences shared 30 cores, at a load average of up to 290. Recoveries grew with that load and shrank after it, and they include the checker's own reading of the disks.
The one of 232 s passed because the limit of 180 s is looked at only after a probe that fails. In `rounds`, blobs less the allowance for receipts took 7.4 MB in the middle third and 6.4 MB in the last, and etcd took 26 MB.

The failure came at the height of that load, with two nodes paused. The check that the rest become redundant without them ran out of its 40 s, and its last probe had timed out asking one of the paused two for the list of days.
The coordinator had logged its repairs within 15 s of the pause, and the disks were at full redundancy after it. So that redundancy is unconfirmed, and nothing shows that it was lacking.
No check of an answer failed.

Two nodes logged "Session is closed" with a traceback as they were ending. One client got it, as a 503.

### The changed probe

6867d2f has the probe ask only the nodes whose disks it surveys. A separate review accepted the change. The address that timed out was that of paused node 2, and every node
gives the coordinator's list of days, so the same blobs are demanded. The limits, timing, workload and seeds are unchanged.
The history explains only the last probe. That ended 12 s past the limit, so it had probably read the disks and failed in its second listing. What any earlier probes said isn't recorded.

The review also found an older hole, which is still open: the check of a drain passes if its one probe can't list the blobs. One of the ten at b880ea0 passed so.

### The runs at 6867d2f

The same commands ran once more, on an export whose native module the nodes' memory maps showed. They shared 30 cores at a load average of up to about 185.

| Run | Faults | Uploads, reads of cells, versions | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- |
| `power` | 31 | 3,290, 1,024, 256 | 20.5 s, 78.1 s | Passed |
| `flaky` | 36 | 3,183, 1,070, 251 | 18.6 s, 49.6 s | Passed |
| `growth`, to 44 nodes | 52 | 7,411, 1,698, 541 | 41.7 s, 102.6 s | Passed |
| `losses`, 14 days | 23 | 3,238, 1,691, 354 | 13.3 s, 63.7 s | Passed |
| `rounds` | none | 1,954, 436, 360 | | Passed |
| Seeds 0 to 499 of each of the five simulated tiers | | | | Passed |
| `mixed`, seeds 1 to 8 | 1,009 | 78,596, 23,582, 5,421 | 19.3 s, 195.1 s | Passed |
| `catalog` | 8 | 609, 671, 53 | 2.5 s, 2.6 s | Passed |
| `beyond` | 4 | 957, 405, 45 | 4.1 s, 7.1 s | Passed |

The recovery of 195 s passed as that of 232 s did. Recoveries were several times as long as 0.3.0's, at twice the load. The two runs that came after the load had fallen were no slower, but we haven't compared the rest on an idle machine.
`clients` passed on 24 separate machines at cdc7be4 and at b880ea0, under one plan of faults.
In `rounds`, blobs less the allowance for receipts took 5.2 MB in the middle third and 5.9 MB in the last, and etcd took 22 MB.

## After captures became segments

The data path and the control plane were rewritten, and the checks were ported while the code still changed. So the runs are short, and no two rows need be of one commit.
Each ran on a frozen copy of the source, from seed 1 unless it says otherwise. Two to four shared a 32-core machine with other work, at a load average of 20 to 134.
A run that failed was repeated only after a fix. "About" marks a commit with a change of the harness on top.

| Commit | Run | Faults | Uploads, reads of cells, versions | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- | --- |
| about 20e6bdc | `test_faults.py` | 7 | | | **Failed**: bug 39, and the readers' missing unaddressed packets |
| 20e6bdc | `catalog` | 5 | 612, 485, 56 | 7.1 s, 10.3 s | **Failed** only by those readers, and wasn't repeated. `restores` covers it |
| 20e6bdc | `mixed` | 42 | 2,791, 1,097, 183 | 10.0 s, 45.4 s | **Failed**: bug 39, and those readers |
| 20e6bdc | `emptied` | 10 | 992, 372, 42 | 8.1 s, 10.0 s | **Failed**: bug 40, and those readers |
| beb9319 | `beyond` | 4 | 2,520, 726, 133 | 22.6 s, 29.1 s | Passed, but its logs showed bug 41. Logs weren't judged yet |
| about 5c2dc41 | `clients`, on nine local nodes with five control nodes: old disks, empty disks and a lost catalog | | 675, 380, 27 | | Passed. The longest gap in service was 20 s |
| abac76b | `test_faults.py` | 7 | | | **Failed**: bug 41 |
| abac76b | `emptied` | 10 | 933, 423, 36 | 8.1 s, 8.6 s | Passed |
| about abac76b | `lagging` | | | | **Failed**: bugs 42 to 44 |
| abac76b | `upkeep` | 3 | 1,220, 578, 99 | 9.6 s, 34.2 s | **Failed**: bug 41 |
| abac76b | `power` | 31 | 3,279, 1,220, 317 | 17.9 s, 54.8 s | **Failed**: bug 41 |
| 300e35b, about 215a913, 5fb77f5 | `test_faults.py` | 7 each | | | Passed |
| 4d822bf | `stripes` | 33 | 800, 829, 78 | 18.5 s, 33.9 s | Passed |
| 4d822bf | `losses`, 8 days | 15 | 1,497, 914, 95 | 6.5 s, 20.6 s | Passed |
| 4d822bf | `restores` | 15 | 523, 510, 37 | 7.8 s, 9.0 s | Passed |
| 4d822bf | `five` | 26 | 1,606, 706, 74 | 8.9 s, 15.4 s | Passed |
| 1fb0752 | `lagging` | 7 | 307, 370, 24 | 8.3 s, 9.3 s | Passed |
| 1fb0752 | `growth`, to 42 nodes | 14 | 2,832, 923, 179 | 20.0 s, 99.3 s | Passed |
| about 1fb0752 | `mixed`, the first with a live tap | 42 | 2,705, 1,026, 159 | 13.2 s, 19.4 s | Passed |
| 1ec8d7d | `flaky` | 21 | 1,702, 775, 100 | 12.0 s, 34.9 s | Passed |
| 1ec8d7d | `rounds` | none | 1,872, 411, 340 | | Passed |
| 590bba1 | `power`, `upkeep`, `catalog`, `mixed` | | | | Void: their folder's name was taken, and no cluster started |
| about ac0e692 | `upkeep` | 3 | 1,914, 607, 155 | 29.2 s, 105.9 s | **Failed** one deadline, at a load average of 134. See below |
| about ac0e692 | `mixed`, seed 4, with copies in place of stripes | 29 | 3,774, 934, 280 | 29.8 s, 112.2 s | Passed |
| about ac0e692 | `power` | 31 | 5,157, 1,390, 374 | 18.4 s, 176.2 s | Passed |
| about 1202d16 | `upkeep` | 3 | 1,185, 556, 63 | 20.8 s, 26.1 s | Passed |

In the `upkeep` that failed, redundancy without two nodes was confirmed 31 s after its limit of 40 s, which the old harness would have let pass.
The last message about a repair came 20 s before that wait began. But each probe read every page of every day twice, and a call then took about 0.3 s.
So the probe is the likely cause, and that redundancy was never confirmed in time. A probe now reads each snapshot once, and demands the same blobs. A separate review accepted the change.
The load had fallen by the next run, so its pass doesn't show which of the two helped.

The recoveries of 112 s and 176 s had the slow probe too, and spent most of their time in it. In each, one probe found a tile on only two disks after the cluster had reported no missing copy.
A later probe found nothing lacking. A survey isn't atomic, so it can miss a copy that is being moved, and [a later experiment](#a-tile-on-two-disks) showed just that.
The 99 s of `growth` followed a restart of all 42 nodes, in which twelve were given up on. Uploads and publications were back within 20 s, and what else was owed wasn't recorded yet.

No run gave a wrong cell. The long run of 1,000 faults hasn't been repeated on this design.

## The check of 0.5.0

Each ran once, on a frozen copy of the source, and none was repeated without a fix. The five at da86b75 ran side by side, at a load average of 12 to about 40, and the others at up to 60.
After da86b75, `etcd/member.py` got a fix for members that join together, which only the later runs of seed 6 have.

| Commit | Run | Faults | Uploads, reads of cells, versions | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- | --- |
| ca02339 | `mixed`, seed 5 | 23 | 2,298, 917, 150 | 13.0 s, 66.7 s | Passed |
| ca02339 | `stripes`, seed 2 | 24 | 563, 743, 52 | 6.9 s, 29.9 s | Passed |
| about ca02339 | The experiment with a slow survey, below | 2 | 757, 496, 48 | 8.6 s, 10.1 s | Passed |
| da86b75 | `power`, seed 2 | 16 | 1,072, 537, 51 | 9.3 s, 14.4 s | Passed |
| da86b75 | `beyond`, seed 2 | 3 | 1,055, 405, 38 | 6.8 s, 10.5 s | Passed |
| da86b75 | `catalog`, seed 2 | 5 | 656, 605, 43 | 2.9 s, 3.3 s | Passed |
| da86b75 | `mixed`, seed 6 | 23 | 1,414, 632, 75 | 10.9 s, 15.6 s | **Failed**: shared packets went to the wrong tap. 94ef633 fixes it |
| da86b75 | `lagging`, seed 2 | 8 | 236, 85, 19 | 5.0 s, and then none | **Failed**: a restore refused, and the run was cut off after nine minutes. [Fixed since](old-disks.md) |
| 94ef633 | `mixed`, seed 6 | 23 | 1,519, 717, 80 | 9.1 s, 34.0 s | Passed. The failure depends on timing, so its direct test is the better evidence |
| 5baf634 | `lagging`, seed 2 | | | | **Failed** in the same way, and was cut off after seven minutes |
| cf0a208 | `lagging`, seed 2 | 8 | 432, 390, 29 | 10.0 s, 11.5 s | Passed |
| e0fd334 | `lagging`, seeds 2 and 3 | 16 | | 6.6 s, 7.6 s | Passed |
| e0fd334 | `catalog`, seed 2; `emptied`, seed 1 | 10 | | 4.9 s, 6.6 s | Passed |

No run gave a wrong cell.

`clients` ran three times on 100 separate machines at da86b75, each under a plan of its own, and passed each time. They had 6,106 uploads, 2,443 reads and 348 versions, at only about seven files a second, and the longest gap in service was 19 s.
The fixes for the credit and for two etcd members that join together came after that commit.

### Credit went to the later tap

One tap was acknowledged for 1,872 packets. A tenth of a second later, another sent the first 1,616 of them, and was told that they were a duplicate. Then the node with the first file's leaves was killed.
The round's snapshot gave those 1,616 packets to the second tap, and only the last 256 to the first. That broke P4 in two receipts and P2 in five reads of the manifest. Every cell and total was right.

`gather` takes a receipt last if it can't be counted again, so that a lost capture costs nothing when others hold its packets. It did so after one failed attempt.
This capture wasn't lost, since the same round counted its end. The logs show the missing leaf, but not why counting the whole again failed.
Since 94ef633 it reorders only those that an audit has found lost, as a salvage does. The judge still demands the first tap.

A narrower fix, which gave such a capture one more attempt, was tried and dropped for 94ef633. `mixed` at seed 6 passed with it: 23 faults, 1,378 uploads, 650 reads and 82 versions.
The failure depends on timing, so that shows little.

### A restore that refused with one old disk

In the second episode, one control node lagged, one got a disk from 4.5 s earlier, and the other seven nodes were off for 40 s. When they came back, the cluster halted, as it should.
But `cluster restore` then refused 21 times with all nine nodes up, saying that three were absent or had new or old disks, and asking for `--without 3`.

Two are the control nodes that were behind. The message doesn't name the third. It probably saw no commit that the catalog lacks, or hadn't saved one before its kill,
which is [the refusal that remains by design](simulation.md#porting-it-to-pieces-stripes-and-the-journal). The episode gives no `--without`, so service never returned, and nothing was read back afterwards.
Nobody was told anything wrong. But one old disk and some kills can cost more than time: they can need an override, after which readers call sound days possibly incomplete.

### A tile on two disks

A probe can find a blob short of copies after the cluster has reported none missing, for two reasons. It now looks again at once, and notes each copy and whether that is sound. It excuses nothing by this.

**The survey races a move.** It reads one disk after another. A copy that moves from a disk it has yet to read, to one that it has read, is seen on neither.
To test that, a survey rested 0.8 s after each disk, after two nodes had been given up on and had returned. One inotify queue recorded the order of every creation and deletion on all nine disks.
Three of four probes found 97 weaknesses, in 40 blobs. In all 97, a copy had moved during the probe, the blob had three copies in two zones or more throughout, and the second look found three.
The two earlier sightings each came while the log showed slots moving to even out the disks. Their disks are gone, so for them this is the likely cause, and not a proven one.

**Damage that nobody has read yet.** `mixed` had three sightings at seed 5 and one at seed 6, each after bits were flipped on a node. That node's log later quarantined each of the four blobs, 19 to 47 s after the flip, and the copy was made again.
That loss of redundancy is real. `missing_copies` can't count it until a read or the scrub finds it.

## After the work on backlogs

Since 5baf634 uploads had gained bundles, late binding, direct writes and stripes with a zone away, and rounds had gained steps and quick rounds. The checks' load reached few of these:
no sender made a bundle, no day was large enough for a quick round, steps were rare, and no run had the 150 open uploads of a backlog.
Every scenario now has a sender of bundles. The nodes of `backlogs` have lower thresholds for the other three, and that run fails unless their logs show steps and quick rounds. `peak` sends files of a real size flat out.

These ran while the code still changed, each on a clone of its own, at a load average of 25 to 90. Those at 088bcbb had no bundles yet.

| Commit | Run | Faults | Uploads, reads of cells, versions | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- | --- |
| 088bcbb | `mixed`, seed 11, as are the next ten | 33 | 3,294, 892, 314 | 23.8 s, 46.2 s | Passed |
| 088bcbb | `stripes` | 15 | 274, 423, 41 | 8.3 s, 20.6 s | Passed |
| 088bcbb | `power` | 16 | 865, 394, 70 | 8.5 s, 30.0 s | Passed |
| 088bcbb | `five` | 14 | 2,098, 604, 211 | 14.4 s, 38.9 s | Passed |
| 088bcbb | `flaky` | 14 | 1,105, 514, 76 | 7.4 s, 13.2 s | Passed |
| 088bcbb | `restores` | 11 | 456, 408, 33 | 13.6 s, 18.1 s | Passed |
| 088bcbb | `lagging` | 8 | 416, 368, 27 | 12.1 s, 12.2 s | Passed |
| 088bcbb | `upkeep` | 3 | 944, 434, 75 | 12.9 s, 16.9 s | Passed |
| 088bcbb | `beyond` | 2 | 530, 268, 17 | 7.3 s, 7.4 s | Passed |
| 088bcbb | `emptied` | 8 | 311, 306, 21 | 6.0 s, 8.9 s | Passed |
| 088bcbb | `catalog` | 3 | 329, 306, 20 | 3.0 s, 3.1 s | Passed |
| 088bcbb | `losses`, seed 11 | | | | Void: the harness looked for a shard under its old name, without the checksum |
| 68c1618 | `losses`, seed 11, 4 days | 7 | 1,700, 791, 162 | 7.3 s, 15.6 s | Passed |
| about 619d472 | `backlogs`, seed 1 | | | | Void: its nodes couldn't import the harness, and never started |
| about 619d472 | `backlogs`, seed 1 | 14 | 1,000, 357, 81 | 13.0 s, 36.5 s | Passed |
| about 25a3436 | `backlogs`, seed 2 | 17 | 934, 444, 73 | 10.4 s, 24.0 s | Passed |
| about 25a3436 | `growth`, seed 11 | 6 | 2,168, 664, 181 | 42.8 s, 66.1 s | Passed |
| 753006c | `backlogs`, seed 3 | 30 | 2,460, 734, 269 | 21.6 s, 33.8 s | Passed |
| 753006c | `power`, seed 12 | 26 | 1,862, 683, 132 | 11.0 s, 18.9 s | Passed |
| 753006c | `mixed`, seed 12 | 60 | 5,994, 1,274, 546 | 15.6 s, 53.9 s | **Failed**: a control node with a faked clock didn't start. See below |
| 9241a46 | `mixed`, seed 12, to its 20th fault | 20 | 949, 450, 47 | 7.0 s, 29.2 s | Passed |
| 9241a46 | `mixed`, seed 13 | 46 | 3,741, 1,025, 297 | 10.3 s, 58.0 s | Passed |

The node said that etcd "can't be run: Invalid argument". Under libfaketime 0.9.10 every `time.sleep` of Python 3.11 fails so, which a script of one line shows. `subprocess` sleeps only if its child hasn't quite ended, so most starts escape it.
No real clock does that. A node with a faked clock now sleeps in `select`, and the fault is otherwise the same. The failure depends on timing, so that script is better evidence than the run that then passed.

At 088bcbb the simulation ran out of its 3 GB at seed 20018 of `nodes`, which is bug 45, and so never ran that batch's other 81 seeds. `losses` died in its first 21 s, with a segmentation fault in a library and no output.
That was probably the same lack of memory: it wasn't traced, and its seeds 20,000 to 20,049 pass since the fix. Seeds 20,000 to 20,099 of `nodes` pass too.
No other schedule broke a promise. From 088bcbb to 9241a46 there were 2,650 that passed, from seed 20,000 on, in all nine tiers.

### What the review of the tests found

| Change since 5baf634 | Verdict |
| --- | --- |
| The simulated `live` forced quick rounds, so ordinary rounds of appends were no longer simulated | Weaker. It is as it was again, and `quick` is a tier of its own |
| The number of stripes whose parity a sender leaves to nodes became a range | Weaker. It is exact again |
| A stand-in cluster took any second copies of a stripe with a zone away | It now checks their names and nodes |
| "An acknowledged shard can't be replaced" expected a refusal. Other bytes now get another name | As strict: it tries every node, and reads the copies on the disks |
| A planted old catalog was for a while allowed a further complaint | Already undone |
| "A close takes as many tasks however large the day" now bounds its calls, and each task's cells | Weaker, by design: tasks now grow in number with the day. It guards speed, and no count |
| "Each shard is sent once" turns delegation off, since even among busy nodes a large file's first stripe is now delegated | Left, as that case has its exact count in another test |
| "Busy nodes even their disks out only once appends have stopped" has disks of twice its data, and not three times | Narrower, by design: roomier disks are [no longer evened out](placement-groups.md#when-to-even-out), which a new test pins |

### The last runs

Every scenario ran from a fresh clone of b435011 with seed 21, and every simulated tier with seeds 30,000 to 30,099. [figures-of-0.5.0](figures-of-0.5.0.md#faults) has the rows, and those of two runs on 111 machines.
A rehearsal on 19 machines, with power lost on 18, an old disk and a lost catalog, had passed before.

- **`five` failed with 65 violations, all from two files.** The new sender of bundles appended its corrupt record to files that could end inside a record, where the taps use whole ones. The header is then read out of step.
  With no cluster, 182 of 1,490 such files passed as cut short, and none of 4,510 whole ones did. The manual admits that limit, and the product is unchanged. The sender then spoiled only whole files, and the same seed passed. [That was undone](bugs/J33.md) when the product was fixed.
- **Seed 30046 of `losses` found bug 46.** Since da67b29 it passes, as do seeds 0 to 19 and 30,047 to 30,058, and 155 new seeds of `losses`, `restores` and `nodes`. So did `losses` on real processes, with seed 22.
- **In seed 30042 the operator's `delete` was refused,** because a rebuild that it had asked for earlier was still owed. The refusal is right, and the operator should wait. That is unchanged: the seed passes now only because the fix shifts its schedule.
- **The second run on machines failed: no new version for 72.5 s.** The gap began at the power loss of a control node, and includes about 20 s without a catalog. The day with most to add gets a round first, and some 60 larger days were waiting, so the clients' days probably starved. That wasn't traced, and isn't fixed.
- **One of that run's 63 taps failed its deadline.** Its last read was right, but took 201 s on a cluster that was mostly idle. Just afterwards a new client on that machine read 40 of the same 376 tiles in 22 ms each.
  So the old client, which had lived through the restore, may have kept asking the wrong nodes first. That wasn't traced, and isn't fixed.
- **Small files were slow in the first run.** 63 taps with 24 open uploads each got about 65 files a second acknowledged in all, through a power cut and a partition. We don't know what limited them.
- Four of the 111 nodes logged the tracebacks of bug 47. Its two fixes were made by reading, and no run has repeated that load.

## New seeds of the simulation for 0.6.0

Each ran on a clone that didn't change meanwhile.

| Commit | Simulated | Schedules | Outcome |
| --- | --- | --- | --- |
| 4c476b2 | `nodes`, `steps`, `rounds`, `sets` and `losses`, seeds 70,000 to 70,059 | 300 | Passed |
| 4c476b2 | `restores`, `drains`, `drafts`, `live` and `quick`, seeds 70,000 to 70,039 | 200 | **Failed** at seeds 70015 and 70030 of `quick`, where the judge itself crashed: [J76](bugs/J76.md) |
| 1090ea9 | `quick`, the same 40 seeds, with that judge mended | 40 | Passed |
| 1090ea9 | All ten tiers, seeds 70,100 to 70,239 | 1,400 | **Failed** at seed 70162 of `drafts`: [J77](bugs/J77.md) |
| 1b67522 | All ten tiers, seeds 70,300 to 70,314 | 150 | Passed |
| b57db4b | All ten tiers, seeds 80,000 to 80,039 | 400 | Passed |

Seed 70162 passes since the fix of J77. Other changes came in between and may have shifted its schedule, so the evidence is that bug's direct test.

## One-way links on real processes

`python -m tests.faults local --seed 21 --scenario lopsided --count 4` ran at 4c476b2 on eight cores, with 6 faults, and broke no promise. Its worst recovery took 6.3 s.
An earlier run, which shared its cores with another cluster, had missed its limit of 40 s for redundancy by 17 s, in a slow probe of the disks.

## Two tries at 1,000 faults on 0.6.0

Both ran the `mixed` scenario on a machine that other work kept at a load average of 40 to 120 on 32 cores. Neither found a wrong answer or a lost capture, and neither counts as the run that [J45](bugs/J45.md) asks for.

| Commit | Seeds | Faults | Outcome |
| --- | --- | --- | --- |
| 0b951c5 | 100 to 106, three at a time | 96 in the four that ended | **Failed.** All four were given up, because one probe of the disks outlasted a recovery's limit: [J86](bugs/J86.md). The other three were stopped unjudged |
| 7d21248 | 100 and 101 | 195 | **Failed.** Seed 100 took all its faults, and missed a publication that nobody had asked for: [J87](bugs/J87.md). Seed 101 was given up when a drain took over 180 s |

During that drain the load average was about 96, and sound nodes were called down five times. The coordinator began to even out the disks 188 s after the drain began, which suggests that the moves were slow and not stuck. That wasn't traced further.

## Two more tries

Both ran `mixed` on saturated cores, and neither counts as the run that J45 asks for.

| Commit | Seeds | Faults | Outcome |
| --- | --- | --- | --- |
| 6982bcb | 300 to 302, three at a time on ten cores | 80 in seed 301 | **Failed.** Seed 301 was given up, for [J89](bugs/J89.md), and its history had no wrong answer. The other seeds were stopped unjudged |
| 012cf53 | 300 to 303 of eight planned, on 13 cores | 84, 66, 49 and 80 | **Failed.** Seed 302 missed a limit for redundancy with two nodes off, and seed 303 twice with a zone off: [J90](bugs/J90.md). Seed 302 was then given up after flipped bits: [J91](bugs/J91.md). The rest were stopped after that |

In the second try, recoveries took about 10 s at first, and mostly 25 to 90 s once 4,000 blobs were kept. The worst that ended took 129 s. Those times include the probes of the disks, which also grow with the blobs.

All four of its histories were judged, with the nodes' logs. Besides those misses, they have two kinds of violation.

- **An unfinished run never lists its receipts or reads its days back at the end.** So the judge rejects what a day showed from its last listing on, or all of it if it had none. That covers up to the last four minutes of some days, which are therefore unchecked. Seeds 300, 301 and 303 had no other violation.
- **In seed 302 a file that was sent as corrupt was acknowledged.** It was in fact sound: [J92](bugs/J92.md). The judge then found 268 violations in that day. Each count of the day's packets was over by just that file's 130, and the other differences weren't checked one by one.

With those three fixed, `--seed 302 --count 14` passed at 6368b82 on three cores, with 15 faults and a worst recovery of 22 s. It ended long before the point at which that seed had failed.

## 1,000 faults on 0.6.0

`python -m tests.faults local --out DIR --seed 300 --clusters 8 --parallel 4 --count 125` ran once at 57bde9b, for 51 minutes, with its disks in memory.
It had the seeds and limits of the last try, and the fixes of J90 to J92. It also had 22 cores to itself, where that try had 13 that were saturated, so it doesn't show which of the two made the difference.

| Commit | Seeds | Faults | Uploads, reads of cells, versions | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- | --- |
| 57bde9b | 300 to 307 | 1,003 | 75,982, 15,356, 7,000 | 10.1 s, 89.3 s | Passed |
| ad74c13 | 310 to 313 | 504 | 42,325, 7,762, 4,158 | 11.6 s, 74.4 s | Passed |

The second row followed the later fixes of storage, but came before those of P180, O200, O201, C230 and R260. There was no time for 1,000 faults on the final code.

The first run's faults were 190 kills, 60 kills inside a system call, 193 pauses, 179 partitions (74 one-way), 42 wrong clocks, 17 orderly stops, and 95 empty, 67 old, 45 full or nearly full, 38 slow, 17 failing and 60 bit-flipped disks.
496 hit a control node, 306 came during a recovery, 96 took three machines and 21 took all nine.

## The recorded check of 0.6.0

An independent tester ran it at 191c7a0f. Only the fix of [R260](bugs/R260.md) came later, in `hypersum.read`, which this check doesn't use. Real nodes, each in a network namespace, took faults one at a time, while senders, watchers, operators and readers recorded what they sent and got.
A judge that uses nothing of hypersum then checked each record. The load and the judge come from earlier testers, and aren't in this repository.

Two gaps in the judge were closed first. It had skipped a read that began in the millisecond in which its `publish` ended, and it had taken a refused `delete` near a fault as possibly done.
It found all 26 falsehoods that were then planted in the first record. The earlier judge missed the two that aim at those gaps.

Each run had a new seed and ran once, on ten shared cores with up to two others. It had seven nodes in three zones, unless its row says otherwise. The seconds are those in which faults could begin.

| Seed | Faults | Count | Seconds | Entries | Outcome |
| --- | --- | --- | --- | --- | --- |
| 8101 | The default mix: kills, pauses, partitions, old and empty disks, a lost zone, all nodes killed, a drain, killed watchers | 15 | 300 | 3,259 | Passed |
| 8102 | On ext4: full disks, frozen file systems, I/O errors, power cuts that lose what wasn't synced | 14 | 240 | 2,663 | Passed |
| 8103 | A partition holds up a call that changes something | 4 | 120 | 1,480 | Passed |
| 8104 | Part of the default mix, on 37 nodes | 7 | 120 | 1,525 | Passed |
| 8105 | Kills, and two disks lost at once | 8 | 120 | 1,544 | Passed |
| 8106 | A lost or old catalog, and a restore | 7 | 120 | 1,152 | Passed |
| 8107 | A quick restart, bad links, damaged and hung disks, a pause that ends in a partition | 7 | 200 | 2,960 | Passed |
| 8108 | A lost zone, three times the one with every control node | 9 | 120 | 1,825 | Passed. Those three restores needed `--without` |
| 8109 | Part of the default mix, with captures kept for 20 s, on eight two-core nodes with five control nodes | 6 | 120 | 2,081 | Passed |
| 8110 | A node that can't be called, each time the coordinator | 3 | 120 | 685 | Passed. Uploads stood still for 26 to 27 s each time: see [H4](bugs/H4.md) |
| 8111 | A worker that can't call | 3 | 120 | 1,795 | Passed |
| 8112 | Lost packets, and most control nodes killed or paused | 13 | 240 | 2,036 | Passed |
| 8113 | As 8103 | 8 | 240 | 3,162 | Passed |

In all, the 104 faults came with 6,011 acknowledgements, 2,417 answered reads, 552 successful calls of `publish`, 145 deletions and 10 restores. The judge found no violation, and no node logged a traceback.

### What it doesn't cover

- **Rare or overlapping faults.** Each kind came only a few times, and the next waited for the recovery. Narrow races, such as those of H2, H6 and H15, are unlikely to be met.
- **Other faults:** wrong clocks, losses beyond what is tolerated, new nodes, a cluster that stays full, and separate machines. A power cut here is a shutdown of the file system, so no disk's cache is lost.
- **Time.** The limits are 90 s for a recovery, 60 to 90 s for `health`, and one acknowledgement during a minority's fault of over 30 s. A read may fail during a fault, but may not be wrong.
- **Other inputs:** pcapng, ERF, files that fork, `--remove-sent`, and which tap is credited. `drill`, `stats` and `taps` are checked only for their packets.
- **Other requests:** `delete --captures`, `salvage`, paging, the limits of a tap's token, `publish_after_s`, and the timing of expiry.
- **Other parts:** `build`, the Python interface, the console, upgrades, installation, and the targets for speed and scale.

So it says nothing against the README's known issues.

## The other last runs of 0.6.0

Each ran once at b57db4b, on ten cores. Only the fix of [R260](bugs/R260.md) came later.

| Run | Faults | Outcome |
| --- | --- | --- |
| `five`, seed 320, `--count 20` | 26, of which 25 hit a control node | Passed. The worst recovery took 14 s |
| `power`, seed 320, `--count 20` | 22, with 14 power losses | Passed. The worst recovery took 16 s |
| Ten `peak` taps with days of a million packets, and `clients`, for 175 s on 16 nodes | Two of five control nodes killed, then two workers, of which one lost its blobs, and then every node | Passed. The taps sent 374 days, and the longest gap in service was 17 s |

The 188 scripts of the first list of bugs ran too, with `cluster found` and the options that restores now ask for. 187 are right, and [O24](bugs/O24.md) shows.
Eight of them first failed in their set-up, because etcd hadn't been installed yet, and were run again. In a rehearsal with 12 scripts on five cores, six others failed and then passed with less load. That wasn't traced, and one of them is noted in [S5](bugs/S5.md).

## The recorded check of 0.7.0

A tester who had written none of the product listed the promises, and looked for those that no run judged while nodes failed. [promises.md](../tests/faults/promises.md) has the whole list.
The older load has no ports, and its days are never archived, so `site`, `stormy_site` and `crowds` got clients and a truth of their own. With one file left out of a store, all 14 of their questions showed a difference.

| Promise | How it was checked | Result |
| --- | --- | --- |
| The brief's five, and the counting rule | The judge, on every run's record | No loss and no wrong answer |
| Bytes and services, also while a day fills and after its captures have gone | Compared with the packets that were written | Exact. Under constant faults and sign-offs a reader waited up to 90 s, and in `crowds` once over 180 s |
| Lists, groups, roll-ups of one end, `--new-since`, ranges | The same, through the command | Exact |
| `hunt`, and one alert for an incident | A planted scan, and a follower that lives through the faults | Right. Other findings and webhooks weren't tried |
| The archive and `keep_days` | A killed copy, expiry, a refused upload, taking back, a re-send and a late file | Exact. S3 wasn't tried |
| Proxies, enrolled keys, several nodes a machine | Ten enrolled nodes on six machines, behind two proxies of which one dies or stands still | No loss and no wrong answer. No machine was revoked |
| Slow disks, links and processors | Delayed syncs, 2 to 30 Mbit/s, a tenth of the CPU | The same. How soon work goes round them wasn't judged |
| Followed files that are copied | Killed watchers, a second watcher on a growing copy, and copies beside the file. Without faults, 40 trials of `copied.py`, with parts, filters and merges | Each packet counted once. No tap was faster than some ten thousand packets a second |
| A backlog from many senders | 40 senders with 960 files, on 36 nodes | Exact in the two days that were read back. **Barely checked:** only three faults met a backlog, and it isn't known that 150 uploads were ever open |
| Redundancy returns within 180 s | The cluster's account, and then its disks | **Missed once** |
| No node logs a traceback | The logs | **Broken twice,** and mended |

Each run had a new seed, on a machine that other work often saturated. The code changed between runs, from 7c1ca101 on. They have 619 faults in all, so **the aim of 1,000 was missed.**

| Run | Faults | Worst recovery | Outcome |
| --- | --- | --- | --- |
| `mixed`, seeds 4100 and 4101 | 43, not counted | 175 s | Void: killed to free their cores, so their days weren't read back |
| `site`, 4201 | 4 | 49 s | Passed. A first start had ended before any fault, since the harness gave admin calls to enrolled workers |
| `site`, 4202 | 38 | 25 s | **Failed:** tracebacks |
| `crowds`, 4301, with no wait for a backlog | 10 | 57 s | Passed |
| `flapping`, 4401 | 12 | 169 s | **Failed:** the same tracebacks |
| `tearing`, 4402; `mixed`, 4102 | 8; 20 | 55 s; 33 s | Passed |
| `recoveries`, `lopsided`, `small`, `analysts`, `five` and `flaky`, 4501 to 4507 | 38 | 27 s | Passed |
| `storms`, 4601 and 4611 to 4617 | 400 | 37 s | Passed |
| `stormy_site`, 4602 | 80 | 22 s | Passed |
| `crowds`, 4703 | 7 | Over 180 s | **Failed,** and given up |
| `site`, 4704 | 2 | 6 s | Passed |

- **The tracebacks.** An upload was cancelled while there was no coordinator, and the task that gives back its lease failed with nobody waiting. Seven places shield a task in that way, so the log now leaves out any unread failure that only says that a peer was away. Nothing was lost.
- **The missed recovery** followed a zone's return with old disks. The first audit came after about 140 s, and at the limit one day was still unaudited. The 36 nodes had six cores, which seven other clusters shared just then.
  Overload is the likely cause, but that wasn't shown, and nothing was changed. The record has no wrong answer, though five days were never read back.
- **Recoveries took about twice as long as on 0.6.0,** mostly while waiting for an audit. Audits stand back after a sign-off, and this load signs off all the time. That wasn't told apart from the machine's load.
- **`crowds` doesn't find its backlogs.** It counts leases in the catalog, which are saved only later, so in seed 4703 each episode began after its 60 s of waiting.

### Two tests' second reading

| Test | Verdict |
| --- | --- |
| The wait for a day's bytes in `test_monitoring.py` | As strict as before, since it waits for a state and drops no assertion. But a node that was slow for a moment could have raised one more alert, so a scrape now also waits for such moments to pass |
| More senders than the coordinator can answer, in `test_backlogs.py` | Strict: it times out without `MOST_PLACES`. It runs on virtual time, but varies with the hash seed. In five runs it took 15 to 16 s of its 36, and 2,867 to 3,014 calls of its 4,000 |

## The recorded check of 209ef3ee

An independent tester's load and checker ran four times for 270 s, with seeds 700 to 703. Each run had seven nodes on four cores and tmpfs. They made 68 faults, and showed no lost data and no wrong cell. **Three of the four failed:**

- Seeds 700 and 702 each had two reads of bytes that the checker stopped after 150 s. The manual allows ten minutes. They weren't traced, but look like [J312](bugs/J312.md).
- Seed 703 had a sound file refused, which is [P624](bugs/P624.md). It repeats with no fault.

## The recorded check of 4db7f56d

After [J312](bugs/J312.md)'s third fix, seeds 700 and 702 ran once more for 270 s, each with seven nodes on four cores and tmpfs. They made 32 faults, and showed no lost data and no wrong cell.

- Seed 702 passed, and none of its requests took over 41 s.
- Seed 700 **failed,** since a restarted writer's sound file was refused. That is [L701](bugs/L701.md). Its longest read of bytes took 67 s.

## The recorded check of release 0.9.0

An independent tester of the core extended the load and its checker, and made 23 runs with 671 faults on four earlier commits. None showed a wrong answer or a loss.
Four didn't pass: reads of bytes took over 150 s ([J312](bugs/J312.md)), one of the tester's clients was faulty, a file was refused ([P624](bugs/P624.md)), and the cluster stopped for a minute ([H703](bugs/H703.md)).
The tester then eased the check for all three bugs. For the runs below, the long overlaps and the wait of 60 s for a coordinator were put back. A command may still run for ten minutes, but one that took over 150 s counts as a failure.

After the last change to the source, 8f37e938 ran 19 times, on four cores each and tmpfs, partly beside a full CI. The runs drew all 46 kinds of fault, and had 12,227 acknowledged uploads by `PUT` or `send`.
They made **2,085 faults.** Of those, 1,920 were the kills, stops, pauses and cuts of storms, which come about two seconds apart and don't wait for a recovery. **None showed a wrong answer, or a loss that the check hadn't caused itself. Three runs failed.**

| Load and faults | Seeds | Faults | Outcome |
| --- | --- | --- | --- |
| Cuts, bad links and proxies, at an enrolled site | 810 | 33 | Passed |
| Old and empty disks, lost zones and restores | 811 | 63 | Passed |
| 37 nodes, with relays | 812 | 86 | Passed |
| Full disks | 813 | 72 | Passed |
| Every copy of some files destroyed, and the files sent again | 814, 841 | 100 | **814 failed** |
| Kills, stops and pauses, with every ordinary client | 815 | 80 | Passed |
| Quick expiry, moves and wrong clocks, with five control nodes | 816 | 79 | Passed |
| Rotten blobs, and single processes that die | 817 | 94 | **Failed** |
| Storms | 818, 830 to 837 | 1,395 | **836 failed** |
| Power cuts that drop unsynced writes | 840 | 83 | Passed |

- **814:** `health` was not clear within 180 s of a blackout. The check's own clients go on destroying every copy of some files meanwhile, and each that `health` named at the limit had been destroyed in the 17 s before. It was clear once they had been sent again. So this load can't judge that limit.
- **817:** `delete --captures` took 397 s, and succeeded when the faults had ended. It waits until the matrix has all its copies and they have been read, for up to an hour by the manual. That the faults kept this from happening is inferred, and wasn't traced.
- **836:** One reading took 171 s, and was right. It wasn't traced, but looks like what is left of [J312](bugs/J312.md).
- **818** passed, but a node logged a traceback from `give_back` in `server/bodies.py`, for a cancelled request, three seconds before it started anew. That wasn't mended, and has no test.
- No run met P624 or H703, though both are open.

Four runs of d28f02f4, seeds 800 to 803, had made 374 faults with no wrong answer. Two of them had such a slow `delete --captures`.

`bench.restarts` passed on 240 nodes at 215159e3, on 16 cores: the backlog ended in 158 s with three kills, and all 4,348,668 cells were right.

## The recorded check of 0.10.0

A tester who had written none of the product compared the manual with [promises.md](../tests/faults/promises.md). Under faults, nothing tried a tap's ledger, a machine with several disks, or the retraction of a followed file.
The table was compared only as its answers came, so no error could be planted in its record. `spools` and its judge, and `shelves`, were added for those. Each run had a new seed and ran once, with its disks in memory.

| Product | Run | Faults | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- |
| 9359717f | `fleet`, 9101 | 8 | 47 s, 98 s | Passed, but one reader gave up on the table after ten minutes |
| 9359717f | `recoveries`, 9103 | 8 | Over 180 s | **Failed,** and given up |
| 9359717f | `site`, 9102 | 8 | | Void: stopped unjudged after 17 minutes, to free its cores |
| fb8e8def | `stormy_spools`, 9201; `shelves`, 9202 | 48; 32 | 22 s, 25 s; 15 s, 18 s | **Failed:** the load had made a gap |
| cf37aa2c | `clients --fleet --archive s3://…`, 9500, on six network namespaces | 16 | | **Failed:** the judge, and a wait of 63 s |
| bba1b7bf | `stormy_spools`, 9311 | 48 | 22 s, 33 s | Passed |
| bba1b7bf | `shelves`, 9321 | 34 | 17 s, 23 s | Passed |
| bba1b7bf | `dark_spools`, 9312 | 7, with 4 power losses | 25 s, 35 s | Passed |
| bba1b7bf | `restored_spools`, 9322 | 10 | 6 s, 11 s | Passed |
| bba1b7bf | `storms`, 9313 | 32 | 47 s, 49 s | Passed |
| bba1b7bf | `fleet`, 9331 | 6 | 29 s, 52 s | Passed |

No run showed a wrong answer or a loss. The runs that passed have only 145 faults, and `site`, `recoveries` and `mixed` have no pass on this release here. Two more runs were stopped in their first seconds.
Four trials of the new clients came before seed 9201. Two were stopped, and two failed since a pcapng copy had other wire lengths than its source, and so rightly counted again.

### The failures

- **9103:** one probe of the disks took 173 s, and ended in a timeout. It began just after two more clusters were started, so that five shared six cores. Overload is the likely cause, and wasn't proven. What it had read was right, but five days were never read back.
- **9201 and 9202:** readers were told of a gap in a tap whose files were all there. The load had given that tap over three hours of overlaps, and by the manual it then has two writers, of which one is mostly missing. The overlaps now take two hours, and the judge's rule is unchanged.
- **9500, the judge:** five reads outlived their version, which the judge allows by the error's words. 3bf49969 had changed those. The short runs of `make test-slow` could have failed so too.
- **9500, the wait:** no read of cells ended for 63 s, from a kill of all six machines until after a zone's outage. The limit is 60 s, and is unchanged. Acknowledgements never stopped for over 13 s.
  With no fault in force, reads took up to 75 s too. This load asks for a publication all the time, wide reads wait for those, and its six cores were saturated. That this is the cause is inferred.

### What the new clients found

| Fault | State |
| --- | --- |
| `retract --tap` on a day without its captures took 75 s even on an idle cluster, since its own work gave way to it | Mended in a58151b1 |
| `drill` by service and tap failed 8 times of 45 on a day that was gaining versions, where `export --table` went on to a later one | Open when this was written |
| A watcher that is restarted after its tap's last file of the next day signs off five minutes later, and doesn't say why | Meant so, since a wrong clock may have dated that file. The load now restarts it before that file |
| After a retraction, one step counted 2,060 appends again, and no other day's table moved meanwhile. That took 532 s in seed 9101, on two overloaded cores | Open. In seed 9500, a step of 1,443 took 15 s |

### Planted errors

`falsify` planted 36 errors in the records of seeds 9311, 9321 and 9313. The judge first missed one: with an overlap's frames left out, a table looked as if the earlier file were still arriving. It now knows that this file was whole by then, and finds all 36.
No error was planted in a run with several disks. Given three copies on two such machines by hand, the check of the disks objects.

### On separate machines

**The question.** Do the promises of release 0.10.0 hold under real partitions, and under power cuts that drop unsynced writes and leave connections open? One machine can only imitate those.
Six machines in three zones, and one for the clients, are the fewest that have workers, several disks and a zone to lose.

It ran once at `ad31eea8`, with seed 9500, and **passed.** Each machine had two cores, and two of them had several disks. The load was `clients --fleet --archive s3://…` for 450 s.
The faults were ten power cuts, three of them of all six machines, and one of those during a recovery. There were five partitions: of a control node, of a zone, one way, three ways, and of the clients from a zone.
A zone was also paused, one machine lost a tenth of its packets, two came back with old disks together, and two with empty ones. Each pair held a control node.

| | Count | Longest gap |
| --- | --- | --- |
| Acknowledgements of the judged files | 1,148 | 13.8 s |
| Versions seen | 161 | 24.1 s |
| Reads | 232 | 28.0 s |

There were also 5,172 appends, and 55 reads of the table and its minutes. No node logged a traceback. Nobody read the disks, so their redundancy is the cluster's own account.
`falsify` planted 33 errors in this record, and the judge found all. The other three need a run with revoked tokens and deleted blobs.

### After the last fixes

The check was repeated on four cores for each run. Two faults of the product were mended meanwhile: [a race with a mount](flaky-tests.md#the-last-runs), before `ca0e6d9e`, and the tracebacks below.

| Product | Run | Faults | Recovery: median, worst | Outcome |
| --- | --- | --- | --- | --- |
| b068ddd5 | `stormy_spools`, 9611; `dark_spools`, 9612; `restored_spools`, 9622 | 64; 12; 15 | 5 to 13 s, 23 s | Passed |
| b068ddd5 | `storms`, 9613; `mixed`, 9623; `fleet`, 9631; `stormy_site`, 9641 | 64; 10; 11; 48 | 9 to 14 s, 31 s | Passed |
| b068ddd5 | `recoveries`, 9632 | 6 | | **Failed:** the check crashed |
| b068ddd5 | `shelves`, 9621 | 68 | 7 s, 12 s | **Failed:** tracebacks |
| ca0e6d9e | `recoveries`, 9632; `stormy_spools`, 9711; `dark_spools`, 9712; `storms`, 9713; `mixed`, 9723 | 18; 64; 10; 64; 11 | 7 to 18 s, 24 s | Passed |
| ca0e6d9e | `shelves`, 9721 | 64 | 9 s, 15 s | **Failed:** tracebacks |
| 7383767e | `shelves`, 9621, 9721 and 9821 | 20; 32; 32 | 25 to 32 s, 45 s | Passed |

No run showed a wrong answer or a loss, and `falsify` found all 36 errors that it planted in the first runs' records.

- **9632:** the check filled a disk that was empty by giving its tmpfs the size 0, which means no limit, and could then not resize it. It now gives one page. A second reader found that stricter.
- **9621 and 9721:** a node whose disk was unmounted ended as it should, but went on taking requests while its loop was closed, and logged a traceback for each. It now stops serving first. No quick test holds that.
  The three runs after that fix had 17 unmounts. They made half as many faults and recovered more slowly. Seed 9621 was already slower before its first fault, so we put that down to the tests that ran beside them, which is inferred.

Only `shelves` was repeated after that last fix, which changes nothing but how a failing node ends.
