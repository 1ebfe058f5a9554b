# What the rules that ended 0.6.0's losses cost

Each upload now samples its packets, and is compared with the files of its time. Each round works out its taps' gaps, and placement looks at machines. None of that may slow the main job.

Commits `596a757` and `71d23a2` ran in turn, three times each, on a 32-core machine of their own with the data in memory. Later commits changed what a sample hashes, and were not timed this way.
Every answer of `bench.day local --nodes 9 --taps 4 --packets-each 1e7` was right. Times are in seconds, in the order of the runs.

| | 0.6.0 | Now |
| --- | --- | --- |
| The backlog | 7.97, 6.79, 6.47 | 9.80, 5.83, 5.49 |
| Its publication | 1.67, 1.51, 1.47 | 1.94, 1.31, 1.27 |
| The worst of three closes | 3.90, 3.07, 3.06 | 3.90, 2.94, 2.64 |
| A rebuild | 5.33, 5.13, 4.94 | 7.58, 4.11, 4.48 |
| `build` of 20 million packets on one core, zstd | 5.9, 7.6, 6.5 | 8.5, 6.5, 6.0 |
| The same, uncompressed | 3.8, 4.6, 4.1 | 5.7, 3.8, 3.8 |

The new code's first run waited 187 s in all for the host's CPUs, and its others under 1 s. 0.6.0's waited 11 to 34 s. So the noise is larger than any difference, and this shows only that no large cost was added.
The script also meant to time a pipe, but hung before that with both commits. On a busy machine a pipe had seemed slower, 2.6 s for 2.1, and that is unexplained. [shared-packets](shared-packets.md) has the cost for `build` of many threads, which is 10 to 35%.

## 240 nodes on one machine

    python -m bench.day local --nodes 240 --controls 5 --taps 4 --packets-each 2e5 --backlog-files 720 --dir DIR \
        --steps "start backlog publish close:equal close:equal:kill verify"

With all the rules in, the backlog took 43.2 s, a close 4.0 s, and a close with the coordinator and three workers killed 5.1 s. Every answer was right. With only [the reused threads](request-threads.md), the backlog had taken 31.7 s.

## A race that the changed schedules showed

A simulated upgrade from 0.4.0 began to fail: `publish` returned a version of 240 packets, which the migration had found to be wrong and was rebuilding as 120. On 0.6.0 the same happens with one seed of eight.
The day now records that version, and `publish` waits for its correction. Waiting for any rebuild was the simpler rule, but a rebuild that lacks a capture would then hold up `publish` of a sound day.
