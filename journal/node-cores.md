# A node on several cores

An observatory runs one node on each machine, and its machines have many cores. A node was one process, with an event loop and pools of threads.
We knew from [rebuild-against-peers.md](rebuild-against-peers.md) that one 8-core node counted 2.5 times slower than eight one-core nodes. Uploads and queries had never been measured that way.

**A node now forks a lane for each core** (`cluster/server/lanes.py`). On one 8-core node, uploads are 2.5 times as fast, a rebuild twice, and on four such nodes `host` seven times.

## The cause

`python -m bench.node_cores DIR`, on an idle 32-core machine: 16 files of 5 million packets, all sent at once. An 8-core node took 11 s for them, and used 22 s of CPU. So it kept two cores busy,
and in a rebuild under four. Eight one-core nodes kept more than seven busy. It was waiting, not doing more work, which rules out the allocator. Its 24 upload slots rule out admission.

| Limit | Holds back |
| --- | --- |
| A counting thread gives up the interpreter's lock several times for each 512 KiB, and queues for it each time | Counting, adding |
| One event loop does all the TLS and HTTP, and needs that lock too | Uploads, copies of tiles |
| Scans compute one at a time in a process, on purpose, because of that lock | Queries |

## Options

| Option | Outcome |
| --- | --- |
| Chunks of 8 MiB and reads of 4, so that threads take the lock less often | One run on 1 × 8: counting fell from 3.8 s to 2.1, but uploads took 10.6 s and adding 0.9, as before. Dropped |
| A pool of processes for counting and adding, as `build` has | Not built. By the line above it would leave uploads waiting for the one loop |
| A whole node for each core | Not built. Placement would have to learn that they fail together, each would need a port and a folder, and existing disks would have to be split |
| Lanes behind one address and one disk | Kept. Neither the wire nor the disk changes, and a one-core node doesn't fork |

A TLS connection can't move between processes, so the front deals each new one to a lane before its first byte is read. The lane serves uploads, copies and reads itself.
It relays other peers' calls to the front, which keeps what a node may have only once, and gives each count or task to the least busy lane. A scan goes to the lane that its checksum picks,
so a remembered answer is found again. Each lane follows the same pulses as the front, and its report is added to the node's. Only the upload slots and the bytes used are in shared memory.

## Results

Idle, alternately, `12a2615` and then `a8a0172`. Median (worst) of three clusters, in seconds. One node keeps one copy, and three send whole copies where eight send stripes, so compare along a row.

| Nodes × cores | Uploads | Rebuild | Its counting | Its adding | A close of one file | Most MiB a core |
| --- | --- | --- | --- | --- | --- | --- |
| 1 × 8 | 11.1 (15.5) → 4.5 (5.4) | 4.66 (5.18) → 2.29 (2.61) | 3.84 → 1.96 | 0.79 → 0.32 | 1.26 (1.44) → 1.37 (1.44) | 95 → 177 |
| 3 × 4 | 12.6 (17.1) → 8.5 (9.5) | 2.89 (3.67) → 2.62 (3.43) | 1.75 → 1.88 | 1.13 → 0.75 | 2.45 (2.54) → 2.87 (3.07) | 138 → 241 |
| 8 × 1, which has no lanes | 7.9 (12.4) → 6.6 (9.2) | 2.75 (4.73) → 2.17 (3.01) | 1.71 → 1.45 | 0.80 → 0.59 | 1.67 (2.78) → 1.65 (1.69) | 288 → 277 |

The last row shows the noise. An earlier series on a steadier machine gave 12.8 → 4.0 s for the uploads of 1 × 8, and 12.9 → 6.5 for 3 × 4, where 12 × 1 took 5.4.
A close of one file has nothing to spread, and on 3 × 4 it came out 0.4 s slower. We have not found why. Each lane opens its own connections, which is the first suspect.
Counting on 1 × 8 looks slower than on 8 × 1 here. On another machine they took 1.6 to 1.9 s alike, and pinning each lane to a core changed nothing.

`python -m bench.queries DIR --cells 6e7 --nodes 4 --seconds 2`: four nodes of 8 cores, which they share with 30 clients. Median of three, in ms:

| | No lanes | Lanes, with scans left to the front | Scans in the lanes |
| --- | --- | --- | --- |
| A row: median, 99th percentile | 27, 46 | 27, 45 | 17, 58 |
| `host`: median, 99th percentile | 445, 566 | 409, 567 | 65, 154 |
| A first `hunt` | 4,300 | 5,200 | 1,400 |
| 30 first hunts at once | 7,100 | 6,600 | 2,200 |

An idle lane takes about 12 MB. The memory that a node reports is the sum of its processes' peaks, which counts about 35 MB of shared pages again in each.

## What went wrong

- uvloop can't connect to an abstract socket. The links are bound in a temporary folder that is removed at once, and are reached through `/proc/self/fd`. No other user can reach them either.
- Nothing referred to a lane's private server, so it stopped listening at the next garbage collection. The front held the same socket open, so calls hung where they should have failed.
  One rebuild of that version took 11 s, which fits the 10 s that a silent call is given.
- At first a stalled lane failed the node's pulses, so that the node would be seen as down. On a control node that ended each reign, and the node won the next: 888 terms in nine minutes.
  Now a stalled lane is passed over, and the connections that it had not yet taken are dealt again.
- With one capture more than lanes under way, the last can queue behind a busy lane while the others fall idle. The spare turn is now only for a lone core. The gain was within the noise.

## What remains

- A connection stays with its lane. Two uploads may share one while another lane is idle.
- What a stalled lane already holds waits for its callers' time limits, and so do the scans that fall to it. The node is not reported down.
- Repairs and a restore's readmissions still run in the front, and Prometheus's `process_*` figures are of the front alone.
- Nothing was timed with more than 8 cores to a node.
