# What the fixes of 0.8.0 cost in time

Each bug's file names the cost of its own fix. This is their sum on ordinary work, with no overlapping files and no faults.
`bench/release.py DIR build cluster` ran three times each for e8b2c505 and 63c30431, in turn, on 32 cores of an AMD EPYC that ran nothing else. All answers agreed.
The figures are seconds: the median, and the worst of the three.

| Step | 0.7.0 | With the fixes |
| --- | --- | --- |
| `build` of 40 million packets in zstd, on one core | 18.11, 22.31 | 18.02, 18.68 |
| The same, uncompressed | 14.63, 18.93 | 15.91, 16.58 |
| `build` of one large file in zstd | 7.04, 9.44 | 6.78, 7.00 |
| The same, uncompressed | 4.46, 6.61 | 4.34, 4.53 |
| `send` of the day to six nodes | 4.20, 8.64 | 3.65, 4.41 |
| `publish` | 0.41, 0.46 | 0.48, 0.66 |
| `send` of a late file | 0.68, 0.74 | 0.78, 0.82 |
| Its `publish` | 1.02, 1.20 | 1.11, 1.21 |
| `rebuild` | 2.14, 2.19 | 2.00, 2.06 |
| `hunt` | 2.20, 2.67 | 1.45, 2.02 |
| `export` | 1.65, 1.75 | 1.49, 1.57 |
| `send` of 200 tiny files | 20.80, 24.09 | 20.16, 21.06 |

In the median, a late file's `send` is 15% slower, its `publish` 9%, the day's `publish` 17%, and the uncompressed `build` 9%. The runs vary by as much, so no gain is shown. Most of 0.7.0's worst figures are from the first run, which also generated the captures.
With the earlier d54e8d0e, sending had been slower by 12% for the day, 26% for a late file and 14% for tiny files. With c21059bd no median had been over a tenth worse.
An upload is judged against each of its tap's files of the same time. 700 tiny ones took 18.4 s against 5.2 s, in one run each on a busy machine. That step has since been made cheaper, but 2,100 still took over 120 s there.
Files that do overlap cost more: see [overlapping files](overlapping-files.md).

## A backlog on 240 starved nodes

    python -m bench.day local --nodes 240 --controls 5 --taps 4 --packets-each 2e5 --backlog-from nodes \
        --backlog-files 1440 --file-packets 5e5 --dir /dev/shm --steps "start backlog close:equal"

In one run of 024c3ce6 on eight cores, some of which had other work, the backlog took 305 s and the close 13.5 s. The coordinator changed once, and every answer was right.
A tester's two runs of 0.7.0 took 370 and 570 s, and two of 0.6.0 took 131 and 258 s. Those were made under other loads, so this shows only that the fixes brought no livelock. The run had no kills and no overlapping files.

## Restarted writers, strays and kills on 240 nodes

    taskset -c 0-7 python -m bench.restarts DIR [--listed]

The day has 20 million packets from 40 taps, in 1,440 files that 120 senders offer at once. 215,650 packets are in two files, and about one in 5,000 has a wrong time, so the files fill four days. The coordinator and three other nodes are killed three times, for 20 s each.
All 4,348,668 hourly cells are compared with a plain count of the streams. The runs are of 7da586d0, on eight cores that had other work too, with the disks in memory.

| Run | Outcome |
| --- | --- |
| Nine nodes and 600,000 packets, twice | The first failed in the script, which didn't count ARP. The second was exact, after one kill |
| 240 nodes, unlisted taps | **Failed.** After 776 s and three kills, 118 senders had given up by their `--timeout`, with 1,067 files acknowledged. The coordinator also changed once with no fault |
| The same cluster started again, and all files sent again | Stopped after 43 files, since it was too slow and could have hidden a loss |
| Then only the 373 files that the first run hadn't acknowledged | 133 came in about 170 s. The taps were then listed, and the other 240 came in about 55 s. **Every cell was right** |
| A new cluster, with `--listed` | **Stopped for lack of time** after about 470 s and two kills, with 636 files acknowledged. No sender had given up, and no cell was judged |

So nothing was lost or counted twice, but **the day never went through in one attempt.** No livelock was seen: files kept coming, and in one process no file of 160 that came together needed over five offers.
The coordinator had a sixth of a core, and spent a quarter to a third of its samples on offers, [which strays make dearer](bugs/J471.md). Acknowledgements nearly stopped for over three minutes after the first kill, and fell to one a second after the second. Most senders then [named the wrong cause](bugs/J470.md).
With listed taps it was no quicker after a kill, so comparisons are not the whole cause. In one profile then, the coordinator had a ninth of a core, and over a third of its samples were in writing signs of life to waiting calls.
The causes were [traced and fixed](overload.md#restarted-writers-on-240-nodes) afterwards. One run of d72afb67, on 16 cores and the disk, then **passed:** all senders finished in 140 s with three kills, the coordinator changed only at those, and every cell was right. The older code had also passed once on 16 cores.

- Two nodes logged a traceback for a reset handshake while the cluster was being stopped. That wasn't traced.
- `make demo` passed on two other cores. A first try, on the cores of the 240 nodes, was still publishing when it was stopped after five minutes.
