# The runs behind the figures of 0.5.0

[The benchmarks of 0.6.0](figures-of-0.6.0.md) have most figures of 0.5.0, with their methods. This file has the rest of the runs that were made for 0.5.0, as they were written up then:
the verdict on each target, the comparison with 0.4.0, the runs that later ones replaced, and what failed.

## Targets

Release 0.5.0 closes about twice as fast as 0.4.0 on the same machines, and **misses most of its targets**. It ran on 120 nodes with their share of a day.
Times are in seconds, and are from [the runs on 120 nodes](figures-of-0.5.0.md#120-nodes) unless a link says otherwise. Where a step was repeated, the worst is given.

| Measure | Target | Measured | Verdict |
| --- | --- | --- | --- |
| Close time, equal files, the worst of ten | 5.2 | 8.5 | Missed |
| The same, largest file 1.6 GB of zstd | 12.7 | 18.2 | Missed |
| The same, mixed files, largest 1.7 GB of gzip | 13.8 | 21.6 | Missed |
| The same, largest 10 GB of gzip | 1.3 × floor + 1.5 | Not run on 120 nodes. On 27, its acknowledgement [took 85.3](figures-of-0.6.0.md#reading-and-sending-captures), beside a floor of 64.9 | Not shown |
| The coordinator, a worker and 1% killed; paused | 10.2 | 11.1; 11.6 | Missed |
| Three nodes ten times slower | 10.2 | 10.9 | Missed |
| A zone cut off, once | 10.2 | 21.5, until the publication | Missed |
| Straight after a backlog | 10.3 | 12.1 | Missed, though under twice an ordinary close. [On 36 nodes](#beside-040) it was 16.6, or 2.6 times |
| During a repair | 10.2 | 15.7 | Missed |
| Under 30 heavy readers | 6.2 | 16.8, with the readers on the nodes' own cores | Missed. It is [met on 18 nodes](figures-of-0.5.0.md#after-the-last-acknowledgement), with readers elsewhere |
| From the last acknowledgement to the answers | 1 | 2.4 | Missed |
| The same with a scanner; a flood | 2 | 3.4; 4.5 | Missed |
| The same with ten times the cells | 2 | [4.0](figures-of-0.5.0.md#after-the-last-acknowledgement), on 36 nodes | Missed |
| With `send --watch`, from the files' closing | 3 | 2.1; [7.2](figures-of-0.6.0.md#half-an-hour-on-eight-nodes) on eight nodes | Met on 120 |
| The age of `--so-far` | 10 | [16.2](figures-of-0.6.0.md#half-an-hour-on-eight-nodes), on eight nodes | Missed |
| A backlog from a tap for each node, in million packets a second for each | 0.8 | [0.59](figures-of-0.5.0.md#a-tap-for-each-node), on nine nodes | Missed |
| A share offered at once, by a sender on each machine | 120 | 186 | Missed |
| Nodes called down in that backlog | 0 | 1 | Missed |
| A rebuild of a share | 25 | 52.5 | Missed |
| Disk for captures with their leaves, over their size | 1.7 | 1.60 | Met |
| A node's memory, MiB | 1,024 | 912 | Met |
| A tiny file, in ms of the nodes' CPU | 10 | 50, with the rounds of a published day; [7.2 to 9.8](figures-of-0.6.0.md#reading-and-sending-captures) on 18 nodes and a new day | Missed on a large day |
| `build` on one core | As 0.4.0 | 0.5.0 was [level for zstd](earlier-figures.md#050-against-040-on-one-machine), and 0.6.0 is [up to a fifth slower](cost-of-0.6.0.md#against-050-on-one-machine) | Missed |

## The close on 120 nodes

- **The late files** had 4 MB, and the nodes wrote 349 MB in that close. On this large day that is not in proportion, and the cause was not traced.
- **A partition** cut off the coordinator's zone 2 to 4 s before a close began, and not during it as planned. By the new coordinator's log the day was published 21.5 s after the taps started, with the zone still away, and the round took 6.0 s of that. The power cut ended that step before it reported, so there is no client's time.
- **Power** was then cut on all machines, while the cluster was idle. That killed every process, but these disks kept their unsynced writes. The first right answers came 5.9 s after the nodes were started. The files of the partition's close were sent again, and counted once.
- **Two machines** of about 7 GB each then lost their disks, and were drained. The audits saw full redundancy after 300 s. Without the drain, repair would start 300 s later. Near its end, one node was working alone.

## Beside 0.4.0

Both releases ran the same steps on the same 36 nodes and 12 taps, with half a share, which is 30 million packets a node. 0.4.0 ran first, and then `07e7821`. Only [earlier commits](close-time.md#the-figures-at-a-quarter-of-a-share) have run beside it on 120.

| Seconds, unless named | Target | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- |
| The floor, for equal files | | 2.6 | 2.5 |
| The slowest acknowledgement of equal files, the worst of three | 3.8 | 13.5 | 5.9 |
| The same, largest file 1.6 GB of zstd, once | 12.6 | 58.5 | 15.3 |
| The same, mixed files, largest 1.7 GB of gzip, once | 12.6 | 56.6 | 13.5 |
| Close time of those three | 4.8; 13.6; 13.6 | 16.6; 62.0; 60.4 | 7.1; 16.6; 14.4 |
| From the last acknowledgement to the answers, the worst of the equal files' | 1 | 4.0 | 1.2 |
| A close with the coordinator and a worker killed | 9.8 | 15.8 | 7.4 |
| A close straight after the backlog | 9.6 | 18.4 | 16.6 |
| The backlog, in million packets a second for each node, which also sends its part | 0.5 | 0.16 | 0.31 |
| Nodes called down in it; and in the close after it | 0 | 116; 0 | 1; 1 |
| A rebuild, of 32 million packets a node | 13 | 32.8 | 28.1 |
| Disk for captures with their leaves, over their size, by `usage` | 1.7 | 2.38 | 1.56 |
| MB written in a close of 12 late files, which have 1.2 MB | In proportion | 3,417 | 8.6 |
| Bytes written for each byte of an equal close | Under 3 | 3.3 | 1.7 |
| A tiny file, in ms of the nodes' CPU, with the rounds of a published day | 10 | 59 | 18 |
| A row; a column; `top`; `host` | At most a fifth more | 0.60; 0.47; 0.53; 0.58 | 0.57; 0.42; 0.60; 0.55 |
| `top -n 1000`; `hunt`; `stats` and `export` of 5,000 addresses | The same | 0.9; 10.9; 3.1; 1.6 | 1.2; 8.3; 2.2; 1.3 |
| A node's memory, MiB | 1,024 | 652 | 692 |
| For each packet of a close, ns: `send`; the nodes; their whole machines | | 151; 1,455; 3,223 | 250; 814; 1,664 |
| The same in bytes: sent by taps; sent by nodes | | 48; 72 | 69; 15 |

The commands ran once each, after the rebuild. The floors of the unequal mixes were 9.3 s, and were measured only in the second run.

## Live closes

Since these runs a watcher notices the day's last rotation sooner. On one machine that took a close of 16 taps from 0.96 to 1.05 s down to 0.43 to 0.72 s, in four runs each. It has not run on separate machines.

## Drilling and windows

`python -m bench.drill CLIENT.toml DAY` ran three times on 120 separate machines. The targets are for their share of a day, which is 7.2 billion packets.
Each time is in seconds, for the real command with its start-up. Short commands ran two or three times and the worst is given, and long ones ran once. Every answer was right.

| Command | Target | 9.97 billion packets, at `8477843` | 7.41 billion, at `e9f6857` |
| --- | --- | --- | --- |
| `drill` of the median source; `packets` of it | 2; 2 | 5.5; 4.3 | 3.2; 2.9 |
| The same, of a source with about 200 packets | | 5.9; 19.1 | 3.7, for `drill` |
| `drill --by proto,dport` of the day | 25 | 52.8, with 259 ns of a node's CPU for each packet | 107.6, with 325 ns |
| `stats --window 2^17..2^27` | 60 | 89.1, with 455 ns | |
| `drill` of the scanner by destination, printing 1.6 million of 94 million rows | | 22.4, with 6.7 of the client's CPU | |
| `manifest --tap`, which adds up the busiest tap | | 17.3 | |
| `seen`, 5,000 addresses over this one day, with a later client | | 5.2 | |

In the third run, at `07e7821`, disks were no longer being evened out. On 9.49 billion packets, `drill` of the median source then took 2.5 s, and of the day 43.0 s, with 254 ns.

All three targets are missed. The cause of the 107.6 s was not traced. Just afterwards about 1,000 blobs were waiting to be moved between nodes, and a node that has been given a slot fetches those of its pieces that it doesn't have yet.

A question about the whole day ends when the slowest node has read its own pieces. In the first run the mean node needed 22 s for the drill, but nodes held 43 to 127 million packets, and these machines differ in speed up to fourfold.
Reading a piece on another node costs its holder more than reading it itself. This is where the CPU goes for one piece, in memory on the busy machine, as the median of 21 alternating runs:

| Step, in ns a packet | `--by proto,dport` | `--by src,dst` | Keys for `--window` |
| --- | --- | --- | --- |
| Decompression by the library alone, which is the limit | 121 | 121 | 121 |
| Walking the records, with the frame's checksum and the capture's identity | 32 | 32 | 32 |
| Noting where each packet lies | 17 | 17 | 17 |
| Finding ports, adding rows and packing scratch | 55 | 105 | 83 |
| All | 225 | 275 | 253 |

Two closes without a drill took 8.8 and 9.6 s on the first day, and two during one took 12.4 and 11.3 s. Only their totals were checked. Jobs have since been made to stand still while a publication is awaited, which has not been timed.
A node's memory peaked at 1,492 MiB in the first run, from 998 MiB before these commands. In the second the drills left it at 896 MiB. On 11 separate machines that had only taken their share, a drill and all window sizes peaked at 640 MiB.

`python -m bench.drill_windows` counts a tap's windows again with NumPy alone. All 2,047 windows of 2^17 to 2^27 packets agreed on those 11 machines. Large windows are added in another way since, and with that all agreed up to 2^26 in a folder.

## The control plane

Before calls were batched, it took 4,081 of these files in 182 s, and changed its coordinator three times.

A real cluster of 28 separate machines took a full day's 11,521 files and their pieces, shrunk to 336 million packets, with rounds and audits. Its workers were the limit, at 18 files a second.
No node was called down, the coordinator stayed, and its memory peaked at 496 MiB. A close on that day took 6.9 s, and 11.4 s with the coordinator and a worker killed. A rebuild of it deposed the coordinator. That cause is mended, but the rebuild has only been simulated since.

## Faults

| `python -m tests.faults local --out DIR --seed 21` with | Faults | Uploads | Reads | Versions | Recovery: median, worst | Promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| `--count 110` | 112 kills, pauses, partitions, wrong clocks and bad disks | 9,577 | 2,091 | 838 | 14 s, 91 s | None |
| `--scenario backlogs --count 20` | 22, with 576 files in bundles, 102 steps and 17 quick rounds | 1,801 | 648 | 168 | 14 s, 58 s | None |
| `--scenario stripes --count 15` | 17, while large files were spread | 446 | 529 | 42 | 9.6 s, 24 s | None |
| `--scenario five --count 14`, at `a189f5a` | 15, with five control nodes | 1,511 | 568 | 128 | 18 s, 34 s | None |
| `--scenario power --count 20` | 22, of which 13 were power losses that drop unsynced writes | 2,159 | 660 | 191 | 14 s, 22 s | None |
| `--scenario flaky --count 14` | 16, among them stutters, lossy links and one paused process | 684 | 371 | 30 | 3.0 s, 17 s | None |
| `--scenario growth --count 6` | 6, while 29 nodes grew past 32 | 706 | 394 | 37 | 12 s, 19 s | None |
| `--scenario upkeep --count 1` | A drain, full disks and a long outage | 774 | 411 | 44 | 4.7 s, 9.7 s | None |
| `--scenario restores --count 3` | 3 losses of the whole catalog and of two disks, each restored | 522 | 448 | 33 | 8.6 s, 13 s | None |
| `--scenario emptied --count 2` | 2 losses of all three control disks | 633 | 331 | 27 | 2.6 s, 3.1 s | None |
| `--scenario lagging --count 1` | 2 old control disks that only an absent node could expose | 344 | 315 | 29 | 7.0 s, 7.0 s | None |
| `--scenario catalog --count 2` | 2 losses of the whole catalog, each restored, and a kill | 408 | 293 | 17 | 3.0 s, 3.3 s | None |
| `--scenario beyond --count 2` | 2 losses of six disks at once, healed by re-sending | 617 | 272 | 34 | 6.9 s, 8.2 s | None |
| `--scenario losses --count 4` | 8, while 4 days each lost a capture | 1,544 | 816 | 118 | 6.0 s, 11 s | None |
| `--scenario rounds --count 300` | None | 1,466 | 372 | 340 | | None |

The others are of `b435011`'s source.
Disk use stays small over those 300 rounds. Less 6 kB for each receipt, which is kept for good, blobs took 18.3 MB in the middle third and 13.6 MB in the last.

`python -m tests.simulation TIER 30000 30100` ran in all nine tiers at that commit, and 898 of the 900 schedules passed. Both failures were in `losses`, which loses more than is tolerated.
In one a salvage replaced a snapshot that alone held a lost capture, which is fixed since. In the other the simulated operator deleted a day before its rebuild had ended, and was rightly refused.

The table's runs shared one 32-core machine, over loopback and with disks in memory, at a load average of 20 to 50. Their recoveries include the time that the checker takes to read the disks.
Power loss is an ext4 image shut down without flushing, so a real disk's cache and torn writes are untested.

The same source ran twice on 111 separate one-core machines with five control nodes. Up to 63 further machines ran `python -m tests.faults peak`, each sending days of its own as fast as the cluster took them.
Each such day was published, read back whole, compared with the generator's checksums, and deleted. One more machine ran `clients`, whose requests the table counts. Nobody read the disks, so redundancy at the end is the cluster's own account.

| Faults | The taps' days | Uploads | Reads | Versions | Longest gap in uploads, versions, reads | Promises broken |
| --- | --- | --- | --- | --- | --- | --- |
| In 255 s: power lost on two control nodes and then everywhere, a zone cut off for 45 s, an old disk and an empty one | 127, of 3.3 billion packets, in files of 260 MB and of 2 MB | 1,406 | 278 | 28 | 15 s, 51 s, 45 s | None. Four nodes logged a traceback in the two runs |
| In 175 s: an old control disk, an empty disk, and the whole catalog lost in a power cut and restored | 98, of 4.1 billion packets, in files of 260 MB | 1,069 | 294 | 19 | 22 s, 73 s, 26 s | **Service**: the clients' small days got no new version for 73 s, and the check allows 60. One tap's last read took 201 s, which overran its deadline |

Every answer was right. But service was slow: through these faults, and with over 60 days waiting for rounds, the cluster took only about 12 and 20 million packets a second. A tap's 250 files of 2 MB took about four minutes.
[The diary](fault-runs.md#after-the-work-on-backlogs) has what is known of the causes, and every other run.

## A day on separate machines

`python -m bench.day`, with machines of their own for the taps and the client. The nodes' machines generate and send the backlog. Every answer was compared with the generator's truth, and was right.
[The journal](close-time.md) has the other series, including a slower one. Times are in seconds.

### 120 nodes

This is one run of `07e7821`, with 40 taps and a backlog of 7.2 billion packets. The floor for equal files was 2.8 s. The steps ran in this order, and each close added 208 million packets to the day's last hour.
So the later rows are of a larger day: after the files of 2,000 packets it had 11.2 billion packets in 633 million cells, which is over twice these nodes' share of cells.

| Step | Median and slowest acknowledgement | From then to the answers | Close | Its target |
| --- | --- | --- | --- | --- |
| Backlog, whose target is 120. One sound node was called down | 166, 186 | | | |
| A close straight after it | 7.2, 10.1 | 2.0 | 12.1 | 10.3 |
| Ten closes of equal files: median (worst) | 4.4 (4.8), 5.5 (6.2) | 2.0 (2.4) | 7.8 (8.5) | 5.2 |
| A rebuild, of 79 million packets a node | | | 63.5 | |
| `send --watch`, from the files' closing | 0.6, 0.8 | 1.3 | 2.1 | 3 |
| The coordinator and two workers killed | 5.3, 6.6 | 4.6 | 11.1 | 10.2 |
| The same paused | 6.4, 7.1 | 4.5 | 11.6 | 10.2 |
| Three nodes ten times slower | 5.6, 7.3 | 3.6 | 10.9 | 10.2 |
| 30 readers on the nodes' own cores, whose sets of answers took 190 ms, and at worst 887 | 5.1, 6.7 | 2.6 | 9.3 | |
| 30 such readers that also scan the whole day | 6.2, 10.6 | 6.2 | 16.8 | 6.2 |
| A scanner of 60 million destinations, only in the last files | 4.7, 6.6 | 3.4 | 10.0 | |
| Then a flood of as many sources | 4.5, 5.6 | 4.5 | 10.1 | |
| A file of 2,000 packets from each tap. For these 4 MB the nodes wrote 349 MB | 0.7, 0.9 | 2.7 | 3.6 | |
| The coordinator's zone cut off 2 to 4 s before the close. The time is the publication's, by the coordinator's log | | | 21.5 | 10.2 |
| All nodes started after a power cut, and 40 files sent again | 10.4, 11.1 | 0.4 | 11.5 | |
| During the repair of two lost machines, 20 s after that restart | 4.1, 6.4 | 9.3 | 15.7 | 10.2 |

From the last acknowledgement to the answers, the target is 1 s for equal files, and 2 s with a scanner or a flood.
The power cut killed every process of an idle cluster, but these disks kept their unsynced writes. The first right answers came 5.9 s after the nodes were started.
The two lost machines had about 7 GB each, and were drained. Full redundancy was back after 300 s. Without the drain, repair would start 300 s later.
Captures with their leaves took 1.60 times their size on disk, for a target of 1.7. A tiny file on the published day cost the nodes 50 ms of CPU with its rounds, for a target of 10.

The next two tables are of `e9f6857`, on the same machines. Its rounds were about a second slower, since it was moving data to even out the disks.

| Step | Floor | Slowest acknowledgement | Close | Its target |
| --- | --- | --- | --- | --- |
| Largest file 1.6 GB of zstd: median (worst) of three | 8.6 | 14.5 (14.7) | 17.4 (18.2) | 12.7 |
| Mixed files, largest 1.7 GB of gzip: the same | 9.5 | 18.5 (18.6) | 21.2 (21.6) | 13.8 |
| A rebuild, of 62 million packets a node | | | 52.5 | 25 |

| The real command, with its start-up | A row | A column | `top` | `top -n 1000` | `host` | `hunt` | 5,000 addresses: `stats` | `seen` | `export` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| After the rebuild | 0.6 | 0.5 | 0.4 | 2.5 | 0.4 | 9.6 | 4.1 | 5.7 | 7.7 |
| Straight after ten more closes, which added 28% more packets and made thousands of hosts stand out | 0.5 | 0.5 | 0.4 | 3.2 | 0.6 | 25 | 5.6 | 10.6 | 5.0 |

**Where the seconds go.** A tap sends 1.5 times its file, with the parity, and a slow tap's one core takes [about the whole target](late-binding.md#the-roofline) for that.
Of the 2.0 s after the last acknowledgement, 0.3 go on gathering the new cells and 1.2 on adding them to the tiles. That [reads each worker's tiles](last-second.md), so it grows with the day, and ends with the slowest machine.
In the backlog a packet cost a machine 2,150 ns, of which the node had 860, its sender 270, and the kernel and tunnel the rest. That is 129 s for a share, and the hosts withheld another 16% of the time.
The rebuild counted for 30 s and added for 22, with the machines half idle, since each step waits for its slowest.

| In the backlog; in a close | Workers: median, most | Control nodes: median, most |
| --- | --- | --- |
| The node's share of its core | 0.28, 0.37; 0.22, 0.30 | 0.06, 0.16; 0.07, 0.21 |
| Peak memory until then, in MiB, for a target of 1,024 | 713, 897; 747, 912 | 89, 204; 89, 205 |

### 959 nodes

An earlier commit, `5490742`, ran once at this size, and **did not take a full day offered at once**. Its senders were stopped at 44% of the day. [The journal](close-time.md#the-figures-at-959-nodes) has its figures.
The coordinator of 0.5.0 took a full day's files [from stand-ins](#the-coordinator-among-stand-ins), which is no run of that size.

## After the last acknowledgement

`python -m bench.day` on 36 separate nodes with 12 taps, which gives each node the close of 40 taps on 120. The day has 1.7 million cells a node, and every answer was right.
[The journal](last-second.md) has the trace.

| Seconds to a new client's answers | Target | Measured |
| --- | --- | --- |
| Equal files, six closes | 1 | 0.7 to 1.0 |
| With a scanner only in the last files | 2 | 1.3 |
| With a flood only in the last files; and if that follows the scanner | 2 | 1.7; 2.3 |
| With 22 million cells a node, two closes | 2 | 3.7 and 4.0 |

| Other costs of rounds | Target | Measured | Method |
| --- | --- | --- | --- |
| A whole close under 30 heavy readers, who have their own machines | A fifth more | 5.9 to 6.4 s, against 5.8 to 6.3 | `bench.day` on 18 nodes, three closes each |
| Tiles written for a late file of 103 kB | In proportion | 69 kB | `experiments/steady_day.py`, busy |
| Bytes that reach the disk for each byte of a steady day, by quarter | Under 3, and level | 2.4, 2.7, 3.0 and 2.7. The third is just under 3, and has the scanner | The same |
| Rows, columns, `host`, `top`, `hunt` and exports straight after three closes | A fifth more | At most 8% more | `experiments.layered_reads`, busy, four local nodes |
| The same in a folder, from Python | A fifth more | Rows and columns take up to two thirds more, which is about 1 ms each | The same |

## A tap for each node

`python -m bench.day` with the steps `start backlog publish rebuild`, on separate machines: nine nodes that hold data, three control nodes that hold none, and eight taps. Each of the nine gets 60 million packets.
The backlog ran twice and the rebuild once, at about `7a7f469`. All answers were right, and no node was called down.

| Measure | Target | Measured | What holds it |
| --- | --- | --- | --- |
| A backlog with its adding, in million packets a second for each of the nine | 0.8 | 0.59 and 0.62 | [Their cores](backlog.md#the-roofline), which are 96% busy. The tunnels and the kernel have two fifths |
| Publishing straight after it | | 2.2 and 4.8 s | |
| A rebuild | 25 s | 33.8 s | [28 s of each core](rebuild.md#a-full-share-on-each-node), of which about 7 are decompression and 9 are moving bytes |
| A node's memory | 1,024 MiB | 583 MiB | |

## The coordinator among stand-ins

`python -m bench.crowd` offers a full day at once to five real control nodes, each on a separate machine. 954 further nodes and their senders share 27 more, and speak real TLS.
Their files are records of 16 pieces with no packets behind them, so no round ends and no audit runs. It shows whether the coordinator keeps up with the 96 files a second that the target needs, and is no run on 959 machines.

| One run each, looked at every 5 s | Seconds for 11,448 files | Nodes called down | The coordinator's CPU | Most memory of a control node |
| --- | --- | --- | --- | --- |
| No fault | 60 | None | 28 s, or 2.5 ms a file with its heartbeats | 391 MiB |
| The coordinator is killed after 20 s | 65 | That one | | 478 MiB |

A real cluster of 28 separate machines took a full day's 11,521 files and their pieces, shrunk to 336 million packets, with rounds and audits. Its workers were the limit, at 18 files a second.
No node was called down, the coordinator stayed, and its memory peaked at 496 MiB. A close on that day took 6.9 s, and 11.4 s with the coordinator and a worker killed.
A rebuild of a day with so many files has ended only in simulation.

`python -m bench.control_plane --nodes N` runs the real coordinator, its rounds and its audits against simulated nodes, without TLS or HTTP.
Its day has 11,520 files, in about 190,000 pieces. These are single runs on a busy machine, at a load average of 50 to 90:

| Measure | 2,000 nodes | 20,000 nodes |
| --- | --- | --- |
| The longest pause of its loop. 2 s would depose it | 0.8 s | 2.5 s, when a zone is given up on. Otherwise 1.8 s |
| Its share of a core for heartbeats | 8% | 19%, with one every 2.5 s |
| Its CPU to place and record the day's files, with 23 s of heartbeats | 15 s | 28 s |
| Its peers meanwhile | 49 | 151 |
| Its share of a core while 40 taps send every 5 s. At 2,000 nodes, half of that is one audit | 98% | 237% |
| Its CPU in a close | 0.8 s | 2.7 s |
| Its CPU in a rebuild | 20 s | Not run |
| All traffic in the second that a node joins | 3.6 MB | 15 MB |
| What it moves from a failover to its first close; all nodes' traffic then | 49 MB; 109 MB | 98 MB; 318 MB |
| All traffic when every node joins at once | 0.2 GB | 14 GB |

So one core is nearly saturated by 2,000 simulated nodes, without the cost of TLS and HTTP. It may not keep up with 2,000 real ones, and would not with 20,000. The last row still grows with the square of the nodes, since each node that starts fetches the whole list of them.
A full day's rebuild would miss its 25 s on the coordinator's work alone.
