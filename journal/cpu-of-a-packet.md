# The CPU that a packet costs

**Problem.** In a backlog on 219 machines, a packet cost its node 764 ns in one run and 849 in the next. The rate was 0.39 million packets a second for each node, and the target is 0.6.
**That target is still missed.** The profile is flat, and what was removed from it is less than the noise of the whole.

The local runs had six one-core nodes and ten senders of 250 MB, on four cores of a busy virtual machine. Equal runs in turn differ by up to 40%.
Two equal clusters that ran at once differed by 8% in their nodes, and by 1% in their senders. No change here has run on separate machines.

## The step from 764 to 849

It doesn't show on six nodes. In turn, the earlier code took 397, 459 and 397 ns, and the later 366, 384 and 345. On the machines it was 5.1 s of a node's CPU, and their logs explain a half or more:

| Cause | Seconds | Evidence |
| --- | --- | --- |
| A pass for bytes, which began 97 s into the backlog of 160 | 0.7 to 3.0 | Threads of low priority had used 3.0 s by the end. In the first run they had used 2.3 s by 13 s after it, and no earlier sample was kept |
| The probes for slow nodes | About 1.6, projected | An idle step of 2 s cost a node 0.05 s, and 0.03 before |
| Not the walk | 0 | Its median was 0.177 s in both runs, and its other deciles agree too |

Nor are the nodes dearer than those of 0.6.0 here. Run at once, after the changes below, 0.6.0 took 538, 550 and 477 ns, against 484, 467 and 428. Senders took 0.90 to 0.92 of its time.

## The roofline

Nanoseconds a packet, by `perf` in one run, before the changes. A packet is 48 bytes, or 72 with parity. The least is that of the loop alone, or an estimate where marked.

| A node's work | Spent | Least |
| --- | ---: | ---: |
| Decoding zstd, with its checksum | 73 | 58 |
| Walking, sorting, leaves and rounds | 30 | 30, estimated |
| The cipher and TLS | 29 | 27, estimated |
| Sketches | 11 | 3 |
| Checksums of shards | 6 | 6, estimated |
| Copies and the allocator | 25 | 8, estimated |
| Clearing new huge pages | 23 | 0 |
| Switching threads | 10 | 0 |
| The rest of the kernel | 56 | 25, estimated |
| Python, its event loop, and the rest | 87 | 0 |
| **All** | **350** | **157** |

On the 219 machines a node's user time was 2.5 times this, and so was its system time, which was a quarter of the whole. So no one line stands out there.
A sender on one core took 131 ns: 52 in the kernel, 39 in Python with its start, and 26 in the cipher. It makes 23,000 writes for a file, one for each record of TLS.

## What each change gained

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| No pass begins in a backlog. It used to begin at any moment when few senders queued | | | Yes. This only puts the work off, so the day's bytes come later |
| No recipes are made ahead in a backlog. The highest peak, in MiB | 384, 415 | 319, 331 | Yes. The cost to a file's chain on separate machines is not known |
| The same runs' page faults, in thousands. Memory went back from 220 MiB, to stand for a node among hundreds | 277, 301 | 173, 162 | The nodes' CPU did not measurably fall |
| A sketch fetches its input ahead, and aligns its buckets. In a node, ns | 11.0, 10.6 | 5.0, 5.2 | Yes. Aligning alone gained 1.6 on cached input, and nothing on other |
| A sketch's labels are made with vectors | 5.0 | 5.5 | No |
| Parity's factors take one pass, on cached input | 2.4 | 1.3 | Yes |
| Huffman tables are filled in their order. Making recipes, in two series | 47.4, 52.0 | 46.8, 48.2 | Yes, though `build` shows no gain |
| Huge pages for the whole heap. Faults fell by 97%, but clearing pages took | 5, 24 | 53, 54 | No. We guess that the host must first find each huge page |
| No huge pages, not even NumPy's. All of the kernel | 62, 90 | 64, 76 | No |
| `SCHED_BATCH`, so that a thread that wakes doesn't take the core. Switching | 11.5, 9.4 | 6.5, 5.9 | No: every wake-up in a close could wait |
| AES-128 in place of AES-256. The sender, in three pairs | 1 | 0.98 to 1.01 | No |

The kernel here has no TLS of its own to try. Reading a piece back was left, since its checksum costs only 2 ns.

## `build`

Two builds of four files ran at once on each of four cores, where equal ones agree within 1%. Nothing was worth keeping:

| Variant | CPU, over that of `build --packets-only` |
| --- | --- |
| Rarer garbage collections | 0.99 to 1.01 |
| No huge pages | 1.00 to 1.01 |
| Recipes of 256 KiB; chunks of 512 KiB; reads of 512 KiB | 1.00 to 1.02 |
| Recipes and chunks of 2 MiB | 0.99 to 1.01 |
