# A full day on separate machines

## The questions

One machine can hold 240 nodes, but there they share cores, a disk and a loopback link on which a call costs almost nothing. These need separate machines:

1. Do answers come within 1 s of the last acknowledgement when each call in turn waits for the slowest of many machines, and idle links are slow to wake?
2. `Shape.carried_weight` and `NODE_BYTES_PER_S` were projected from loopback. Are they right for one-core machines with real links?
3. What does the pass for bytes cost a close, when both share one core?
4. At full size: are all answers right, and what do the backlog, the faults and the questions take?

The first three need only enough machines for 40 taps' pieces and for idle links, which is about 260, with the same share of a day on each as on 1,000. A second run on 260 asked whether the first one's faults were mended.
The fourth needs all. **No more than 500 were to be had,** so the full day ran on 459 nodes, each with twice its share.

All runs are single ones of `bench.day`, on one-core machines with a round trip of 2 ms. Each set of machines was different, and within one they differ up to twofold. No answer on 219 or 459 nodes was wrong. The runs of 2,000 nodes lacked files, so their answers could not be checked.
[Earlier figures](earlier-figures.md#0110-before-the-work-on-its-close) has the tables of the second run on 219 nodes and the first on 459.

## 219 nodes, twice

| Seconds | `59d05916`, floor 1.55 | `b7c35622`, floor 1.9 |
| --- | --- | --- |
| Close of equal files | 5.1 to 8.6 | 4.3 to 5.0 |
| Of that, after the last acknowledgement | 1.6 to 4.8 | 1.1 to 1.6 |
| Close of 2,000 packets a tap; under `send --watch` | 6.3; 7.0 | 1.7; 2.3 |
| Close with slow nodes; beside 30 scans; with kills | 8.1; 9.0; 9.8 | 5.1; 5.3; 11.1 |
| The day's bytes; a rebuild | 247; 77 | 125; 58 |
| Backlog | 152 | 160 |
| A worker's most memory, MiB | 3,290 | 931 |

Many changes lie between those, so no row shows what one gained. In the first run the tracer broke the pass for bytes, and the nodes were restarted after three closes.

- **The pass for bytes had every node call every other,** 17,000 times each, where the packets took about 1,500 reads. Each node now first sums its own leaves: see [bytes and services](bytes-and-services.md).
- **Nodes kept every connection that a burst had opened.** One had 5,254 sockets. In its heap, 5,275 read buffers of TLS took 1,318 MiB, and their other buffers about as much again. A node now keeps 256 idle ones (`node/pool.py`).
  The price is handshakes: a rebuild made 17,000. One shared connection for each pair of nodes would avoid both, and was not built.
- **Comparing files for shared packets took seconds,** since the benchmark's late files all cover the same five minutes of each tap. The readings now run side by side.
  The second run, and the first on 459, also skipped a followed file's later appends. That [miscounted and was undone](shared-packets.md), so their closes under `send --watch` are those of a tap whose files don't overlap.
- **Parity on the nodes** was hardly used in the first run, and made the slowest uploads of the second. It now goes only to idle nodes.
- A wrong guess: calls seemed to take 15 ms on a link of 2 ms, and we suspected TCP's pacing. The probe had been refused, and so made a handshake each time. A kept connection takes 2 ms, and the rest of a call to the coordinator is its own.

## A full day on 459 nodes

The first run (`5fc9a1ab`) ended with over 62.3 billion packets in 2.1 billion cells. `verify` and the bytes agreed with the generator. The judge still failed it, since one wait for the bytes passed its limit of 500 s.
Two machines were lost during the questions, and two more at the close with paused nodes. We don't know why, and can't rule out that they ran out of memory. No other had over 932 MiB then.

**The close after the backlog took 52 s,** where 0.6.0 took 11.6 on other machines. Rounds had fallen behind: a step had at most 1,400 files, and took up to 108 s while 25 came each second.
A step's time is mostly its slowest machines. One of 527 files took 55 s, and one of 1,951 took 115. Leaves were also made again 444 times, for holders that were only busy.
So steps now [double](backlog.md), and wait for a busy holder. A second run (`40e09d3b`) had tracing on, and lacked the four machines, whose files the others sent last:

| | `5fc9a1ab` | `40e09d3b` | 0.6.0, on 445 other machines |
| --- | --- | --- | --- |
| Backlog, s | 460 | 419 | 373 |
| A packet's cost to its node, and to the machine, ns | 1,032; 2,267 | 988; 2,180 | 826; 1,882 |
| Times that leaves were made again; that a sound node was called down | 444; 0 | 40; 1 | One failed round; 0 |
| A worker's peak memory, median and most, MiB | 1,014; 1,195 | 971; 1,412 | 1,191; 1,454, with mapped files |
| The close straight after it, s | 52 | 22 | 11.6 |
| The next closes, s | 5.5 to 8.3 | 6.9 to 7.8, with one slow tap | 8.6 to 9.3 |
| Of those, after the last acknowledgement | 1.5 to 3.2 | 1.6 to 1.7 | 3.5 to 3.9 |
| With the coordinator and 1% killed | 15.4 | 16.1 | 18.8 |

**The backlog and the close after it are slower than 0.6.0's were.** 0.6.0 did not run on these machines. On one machine, this code takes [a tenth less CPU](cpu-of-a-packet.md) than 0.6.0.

What the traces show, and is not mended:

- In a backlog a node pushes 19 slices a second, which is most of its calls. They are kept for 60 s and a round takes longer, so on 24 nodes 51,000 were pushed while 11,000 were asked for.
- A leaf takes 20 s to make again on saturated nodes.
- In an ordinary close the median gathering takes 43 ms, and the slowest 950. Some 550 slices had not been pushed, and the round opened 1,443 connections at 135 ms each, many of them to show copies.
  Five closes after the day's bytes were in took 2.7 to 4.3 s after the acknowledgement. Those were not traced.
- In the second close with kills, two taps' sign-offs were refused for 8 s. By the code, a lease that a new coordinator inherits and that nobody ends holds its tap's sign-off for 10 s.
- The pass for bytes takes 80 to 140 s for each step of 1,400 files, with the cores a third busy. Its steps don't double.

## 2,000 nodes on the same machines

Four or five workers and their senders shared each core. They offered 11,520 files with the usual number of pieces, shrunk to 600 million packets.

**The first try collapsed.** About 770 files were taken in the first minute and almost none in the next two, and nearly all senders gave up after 200 s.
Each of 2,000 senders keeps one request for a lease open, and repeats it after 5 s. The coordinator took all that 63 relays brought, and answered in order. So once its queue was 5 s long, every answer came too late.
We inferred that from the senders' errors, and a simulation with a slow coordinator then stalled in the same way. 0.6.0 has the same queue, and had got through at 75 files a second.

The coordinator now takes at most 256 such requests. The rest wait on the relays, which drop those whose callers have gone. They go to the back of the relay's queue, or the oldest would again be served just too late.
Refusing them would have been simpler, but senders would then ask again within a second.

**The second try got further, and still failed.** It took about 95% of the files in 297 s, at first 45 to 60 a second. 198 of the 1,995 senders gave up after 200 s without progress, most of them waiting for a lease.
The close after it had not ended 160 s later, when the run was stopped. 0.6.0 took 153 s for that backlog, and 125 s for that close.

- The coordinator's machine had no idle time. The node had 0.44 of it, and a quarter of that went on placing stripes. Idle, it had 0.34 to 0.39, while it moved the empty cluster's slots. Its memory peaked at 745 MiB.
- Sound nodes were called down 37 times, and slow 461 times. Nodes that share a core do slow each other.
- One round of about 3,000 files ran for over six minutes. It went on after three failures: two calls that got no answer, and a lost partial sum. It was not traced.
  The doubled steps, the limit of 256 idle connections and the changing set of slow nodes are new since 0.6.0, and each is a suspect.
- In the first try, the three closes of its small day took 16, 38 and 19 s.

## 2,000 nodes on half as many cores

After the mends for long rounds and for the queue of leases, `986f5b15` ran the same files on the [large site's](large-site.md) machines, with eight or nine workers and their senders on each of 230 cores. So the two runs can't be compared closely.
**It was cut off 305 s into the backlog, when the machines' time ran out.** No close ran, and no answer was checked.

- The nodes were all up in 25 s, and the coordinator kept its term.
- It took 7,055 files in the first 90 s, which is 80 a second. It had 98% after 180 s, and 99.6% at the end. The senders' logs were lost, so we don't know why the last were slow, or whether any gave up.
- Rounds of 297 and 1,500 files took 58 and 98 s. The next had run for 130 s, and had made leaves again about 1,000 times. So only 1,802 files were added up, and **a close would have taken minutes**.
- Sound nodes were called down 95 times, 72 of them in the first minute.

## Not run

1,000 machines; a real partition of a zone, which was paused instead; a power cut; a rebuild and a repair at full size; 30 analysts with different questions; and `hunt` with earlier days.
