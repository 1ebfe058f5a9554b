# What the fixes of 0.8.0 cost in time

Each bug's file names the cost of its own fix. This is their sum on ordinary work, with no overlapping files and no faults.
`bench/release.py DIR build cluster` ran three times each for e8b2c505 and c21059bd, in turn, on 32 cores of an AMD EPYC that ran nothing else. All answers agreed.
The figures are seconds: the median, and the worst of the three.

| Step | 0.7.0 | With the fixes |
| --- | --- | --- |
| `build` of 40 million packets in zstd, on one core | 18.37, 21.76 | 18.04, 18.49 |
| The same, uncompressed | 14.81, 17.79 | 14.56, 15.06 |
| `build` of one large file in zstd | 7.65, 8.69 | 7.31, 7.67 |
| The same, uncompressed | 4.57, 6.76 | 4.69, 4.74 |
| `send` of the day to six nodes | 3.63, 3.70 | 3.63, 3.82 |
| `publish` | 0.38, 0.41 | 0.24, 0.26 |
| `send` of a late file | 0.49, 0.66 | 0.53, 0.76 |
| Its `publish` | 1.09, 1.18 | 1.13, 1.21 |
| `rebuild` | 1.85, 1.94 | 1.76, 2.06 |
| `hunt` | 0.98, 1.27 | 0.97, 1.07 |
| `export` | 1.47, 1.76 | 1.37, 1.63 |
| `send` of 200 tiny files | 19.13, 21.21 | 18.87, 21.91 |

No median is over a tenth worse, which is within the spread of the runs. Most of 0.7.0's worst figures are from the first run, which also generated the captures.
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

- Two nodes logged a traceback for a reset handshake while the cluster was being stopped. That wasn't traced.
- `make demo` passed on two other cores. A first try, on the cores of the 240 nodes, was still publishing when it was stopped after five minutes.
