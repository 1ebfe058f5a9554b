# The cluster's bottlenecks, in the order that we met them

All on separate one-core virtual machines with 4 GiB, by `bench/day`, at 60 million packets a machine. Their traffic runs through tunnels on the
same core, the host took about 20% of that core under load, and the machines differed in speed by up to twofold. Each line is one run.

| Machines | Commit | Day offered | Close right after it | Later closes | Their round |
| --- | --- | --- | --- | --- | --- |
| 16 | `fd20fd8` | 146 s | 25.4 s | 18.1, 14.3 s | 3.1, 3.8 s |
| 16 | `27cb75f` | 122 s | 14.3 s | 11.9, 11.9, 13.0 s | 3.1, 3.6, 4.5 s |
| 64 | `9ea8fb2` | 122 s | 14.6 s | | |
| 64 | `fda0f57` | | | 15.7, 17.2 s | 3.9, 3.6 s |

The second line changes 1 to 3 together, and sends two files at a time from each machine where the first sent eight. So it doesn't say what each was worth.

1. **Every upload took an extra trip.** A sender was meant to get the node on its own machine, but the coordinator compared the sender's address
   with the node's host name. Loopback tests can't show that.
2. **The page cache.** Writing 1 GiB cost 0.85 to 2.5 s of system time on three machines, 0.26 to 0.41 s when written pages were dropped after each sync,
   and 0.05 to 0.12 s with `O_DIRECT`. We drop pages. `O_DIRECT` needs aligned buffers and isn't on every file system, for a further 0.25 s in about 20.
3. **Busy nodes were called down**, eleven times in the first run, for up to 16 s. Our guess was the files that the event loop created while the disk was busy syncing.
   With that moved to a thread, and with fewer uploads at once, it happened once at 16 machines and twice at 64.
4. **The slowest machine decides a backlog.** In the second run one node had finished its own files after 65 s, and the last after 108 s. An upload now goes to an idle node
   in preference to waiting at home. At 64 machines the day still took 122 s, so per-machine throughput held, but we can't show a gain.
5. **A last file takes one core 4 to 6 s**: it receives 250 MB over TLS, counts it, and sends 310 MB. At 16 and 64 machines every group also receives several
   files' stripes at once. In the tail of each close a file took 9 s. Uploads now prefer idle groups, and machines that do a fixed chore fast. The first
   change was in the last line, and can't help when 40 files meet 10 groups.
6. **The round is bound by adding.** At 16 machines it had 188 tasks of up to 1.2 million cells, and each is done three times (tile-copies.md). A small day has far more
   cells for each packet than a full one: about 89 for each 1,000 packets at half a billion packets, and 35 at 60 billion.

A profile of a node during the backlog had no single culprit: 30% of samples were in decompression, 19% in the event loop's own socket work, 13% in TLS and 12% in file calls.

## What went wrong with the measuring

The 64-machine closes were to start at a fixed time, and copying files to the machines took longer than the allowance. Closes overlapped, and a restart fell among them, so one never got all its
40 files. The benchmark's truth assumes that every close is whole, and it marked all later answers wrong. Their totals equal 3.84 billion plus 5.2 million for each late receipt, but
no cell of them was checked. The last line's times are from those closes, on a day that had grown to 5.7 billion packets. Only the first version at 64 machines was checked against the truth.

## On one machine

For some time no separate machines could be had, so these were found on one.

7. **The coordinator's stalls, and rosters sent whole**: control-plane.md.
8. **Peers, moving bands and slow machines**: teams.md.
9. **Adding**: addition.md. With 5 million cells a node, more than a full day gives each of 1,000, a close's round took 0.86 to 1.0 s in six namespaces.
10. **An upload has no large cost left to remove.** A 250 MB file took its node 1.5 to 1.9 s of CPU, the five holders of its stripes 0.2 s each, and the sender 0.33 s. On the node the kernel had 29%,
    zstd 27%, ciphers 12%, the interpreter 11%, the C library 10% and our counting 9%. We had guessed that the HTTP layer would be worth replacing; all of the interpreter's share is 0.2 s.
    Three counting threads on a node with spare cores gained less than the runs varied, since the event loop's thread is then the limit.

After the first gains in 9 and in counting, 16 namespaces closed in 7.2 to 7.7 s, against 7.0, 7.7 and 12.6 s before: no gain. That machine probably had no AVX-512, which the new loops then needed. They now have AVX2 twins.

With 64 nodes on one machine, a paused coordinator and holder added about 7 s to a close, and killed ones 2.6 s. quiet-nodes.md says where those seconds went.
From 6 to 24 namespaces took 8.6 to 11.4 s to close on another idle machine, with newer code. So these machines differ by more than our changes gained.

## From 64 to 1,000 machines

11. **Bytes cost more than all our own work.** Over a backlog at 64 machines, a node used about 61 s of CPU and the processes that carry its machine's network about 78 s. That run moved 396 GB and took 170 s.
    A machine 10% slower than the median sent every file to another that was just as busy. Now a file leaves its machine only for an idle node, and the next run moved 324 GB in 148 s.
    Its files were also on a faster disk, so the gain isn't all from that. Another 64 machines then took 182 s.
12. **A background round began in the middle of a close**, three seconds after the first acknowledgement, and took the cores that the slowest uploads needed. It now waits for them.
    In a backlog such a round took 37 s, and another failed when 37 of 64 nodes missed their heartbeats at once. It now waits until half of the cores are idle.
13. **Idle connections held 1.7 MB each**, in TLS buffers that never shrink, and nodes reached 1,278 MiB. We had guessed at reference cycles, and collecting them freed nothing.
    Closing a connection after a large message took what eight local nodes had allocated from about 180 MB to 25.
14. **Slow machines still took stripes**: quiet-nodes.md.
15. **A thousand workers starting with the control nodes kept them from serving.** After more than four minutes etcd had not started, and the control node that we looked at had no idle time. Workers ask every 0.2 s.
    Started with the control nodes first, all 1,000 joined. A first back-off wasn't shipped, since we couldn't make the collapse happen. It took starved control nodes to do that: cold-start.md.
16. **A whole day in one round took 78 s at 1,000 machines**: 45,898 tasks in four levels. The first attempt couldn't read a leaf, and a round starts again from nothing, which cost 25 s.
    At 275 machines a background round had added most of the day during the backlog's tail, and the close took 15 s. At 1,000 none had finished, so the wait in 12 may have been too long. We had no second run.
17. **A close is the slowest of 40 uploads, and then the slowest of 32 bands.** At 1,000 machines half of the files were acknowledged by 4.9 s and the last at 8.4 s. Rewriting the tiles took 4 s,
    though the median node spent about 1 s of CPU on the whole close. The round didn't shorten from 275 machines to 1,000, as we had projected it would.

Twice more a fixed timetable spoiled a series, so each close now starts from the last one's publication. And restarting workers before their control nodes were wiped rightly halted a cluster, and cost us a run.

## After the 1,000 machines

Another run of that size was out of reach, so these were found on 21 machines and checked on 240.

18. **IPv6 made a few bands four times as heavy**, which only a cluster of many bands shows: band-weights.md.
19. **A long round was thrown away twice over** (16). One leaf whose busy holders were silent for a moment failed it, and a request to publish cancelled it. It now waits 8 s for such holders, and a publication builds on a round that has run for 5 s.
    At 240 machines a background round added 95% of the files during the backlog's tail, and the close after it took 17.8 s. That had worked at 275 before, so the 86 s at 1,000 is not shown to be gone.
20. **Readers' replies took the memory**: node-memory.md. At 240 machines no node passed 535 MiB, though all tiles were read at once. It was 556 at 275 before, so this too is not shown at 1,000.
21. **Making a tile three times is not what a round waits for.** We built the way round it, and gained 0.1 s: tile-copies.md.
22. **The machines themselves changed twofold from one day to the next.** A lone upload took a median of 5.2 s on 21 machines, and 2.6 s on another 21 with the same upload code. So we compared the two versions on one set of 240, by restarting all nodes:

| In order | Close: median (range), s | Its level of tiles, s | Rebuild: counting, adding, s |
| --- | --- | --- | --- |
| New code | | | 20.9, 15.4 |
| 0.3.0 | 11.5 (10.3 to 12.1), of 4 | 2.7 to 2.8 | 22.7, 22.1 |
| New code, on a day 6% larger | 11.7 (9.6 to 14.0), its first 4 without faults | 2.1 to 2.3 | 26.7, 19.8 |

**The round got half a second faster, and the close didn't**: the slowest upload varies by more than that. With eight bands we had expected no more. The 32 bands of 1,000 machines should gain more, which is a projection.
By the last close the day had grown by a third, and that level took 3.6 s.

23. **What is left is the slowest of 40 uploads**: 8.4 s of an 11.8 s close. The 560 uploads of the 14 closes without faults, in seconds from the first byte:

| The upload's node | Other uploads in its group | Uploads | Median | 90th percentile | Worst |
| --- | --- | --- | --- | --- | --- |
| On the sender's machine | 0 | 203 | 4.4 | 5.8 | 9.0 |
| | 1 | 212 | 5.1 | 6.8 | 10.4 |
| | 2 | 108 | 5.9 | 7.8 | 9.6 |
| On another | 0 or 1 | 37 | 6.3 | | 10.6 |

Each neighbour's stripe costs 0.7 s, and moving a file away 1.9 s, so the rule of staying home with up to two neighbours is about right. Even a file that has its group to itself can take twice the median.
Its core is never idle. On the slower 21 machines the node took 3.0 s of it, the sender 0.4 s, and the machine's tunnels and its host 2.0 s.

| What we considered | Why not |
| --- | --- |
| Writing with `O_DIRECT`, or syncing less often | Measured: writing 250 MB costs about 0.2 s either way |
| Trimming the node's Python and copies | By the profile, a tenth at most |
| Counting on another machine, or letting the sender make the stripes | The bytes would cross the network twice, and receiving 250 MB costs more than counting them |
| Handing a file to the sender's own node without TLS | Helps only a tap that is also a node, and the targets are with TLS on |
| Stripes outside a busy group | Saves 0.7 s for each neighbour, but more sets of three failures would lose a capture |

The same sum bounds a backlog: a machine sends, counts and holds stripes for twelve files. At 240 machines half had finished by 123 s.

## What we would try next

- Count a file before its stripes have gone, and run the round on its leaves meanwhile. That could hide most of the round, but it plans on receipts that may never commit.
- Let a round keep its finished bands when one fails.
- Measure on machines whose network doesn't run on their one core. Over loopback a close of full-size files takes 3 s.
