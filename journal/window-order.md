# Windows over files that overlap, in bounded memory

Two faults of `stats --window` shared its code. Times are of a busy machine, and vary by a fifth and more between runs.

## A window was one thread's packets

Suricata, Arkime and fanout groups write a file for each thread. 0.6.0 took a tap's files one after another, so a window
of 200 packets over four threads had 135 links where the tap's 200 consecutive packets had 158.

**Which order.** Real clocks step back and give stray times, so "by time" has several readings.

| Order | Why not, or why |
| --- | --- |
| Sort every packet by its time | It changes the windows of every ordinary file whose packets are slightly out of order, and every run would need a sort |
| Always take the earliest of each file's next packets | Each file keeps its order. But one stray time an hour ahead holds the rest of its file back for that hour |
| The same, with no packet later than its file's last | **Chosen.** Files whose first and last packets don't overlap give the windows of 0.6.0, whatever strays they hold |

The bytes can't tell a clock that stepped back between two files from two threads: either is two files whose times overlap. They are merged, and the manual says so.

**How.** Each run of keys now tells the reader its first and last time, and eight samples. Runs that overlap no other are used as they lie.
The rest are cut into slices of 24 MiB by the samples, and a job sorts each slice. A cut is a time, a run and a place in it, so it can fall among packets of one time.
A slice fetches each run that it touches whole, so with 16 threads it reads about three times what it keeps. Two other ways were not built:
smaller runs would multiply the reader's list for every tap, and a streaming merge would hold a run of every thread at once.

The first try replaced each run's seconds with microseconds. That took what a block fetches from 4.1 to 7.7 bytes a packet, also where nothing overlaps.
So the microseconds follow the keys in the same scratch, and only a slice fetches them.
The runs' first times also order the files, so the job that read each file's first packet is gone.

| CPU seconds for `--window 2^17..2^23` on a folder, in turns | 0.6.0 | Now |
| --- | --- | --- |
| 30 million generated packets of four taps, on three cores | 12.5, 13.1, 11.9 | 13.0, 11.4, 12.2 |
| A flood of 2^24 packets in 16 files, one after another, on three cores | 5.7, 6.3, 6.0 | 6.1, 7.0, 6.4 |
| The same on one core, eight runs side by side | 3.4 to 5.1, median 3.9 | 3.1 to 4.8, median 3.8 |
| The same packets in the files of 16 threads, on three cores | 6.2, 5.7, 5.1, with wrong windows | 10.1, 9.1, 9.0 |

Files that don't overlap give the same output as 0.6.0, byte for byte, and the threads now give that of the flood.
On three cores the flood took about a tenth more, also in five of six further pairs, and on one core it didn't. That is not explained: the added steps, timed by themselves, take under 5 ns of a packet's 230.

The third case of the script for [R5](bugs/R5.md) expects two files of the same hour one after the other, so it no longer holds. Its other two pass.
`test_a_file_that_grew_is_merged_with_one_of_the_same_time` has the same input, and compares with a plain merge of the packets.
`test_appends_stay_with_their_file` now compares with that merge too.

## IPv6 took every node past 1 GiB

Six one-core nodes held a spoofed IPv6 flood of 32 million packets, and were killed at 1,024 MiB. One `stats --window 2^17..2^24` caused 7 kills in 28 s, and failed.
These are the peaks of single jobs, by `tracemalloc`, on floods in which each packet has a source of its own:

| Job | IPv4, 0.6.0 | IPv6, 0.6.0 | IPv4, now | IPv6, now |
| --- | --- | --- | --- | --- |
| Add a block of windows | 210 MiB | **562** | 177 | 205 |
| Add tiles for larger windows | 138 | 93 | 138 | 93 |
| Read the keys | 38 | 72 | 42 | 48 |
| Sort a slice of 16 threads | | | 122 | |
| `drill` by four fields: read; rank | | 144; 56 | | Unchanged |
| `packets` | | 77 | | Unchanged |
| `stats --tap` | | 41 | | Unchanged |

A block was 2^21 packets of either family, and held its keys, both orders of its smallest windows, two levels of sums and the tile. A core runs two jobs.
A block now has at most 40 MiB of cells, and drops its keys and each order as soon as it can. The same trial then had no kill, a peak of 570 MiB, and an answer after 17 s.
The other questions were already sized by bytes, or by rows of the widest kind.
With the flood in the files of 16 threads, the nodes peaked at 715 MiB under `--window`, and then at 627 under `drill`, and 580 under `stats --tap` and under `packets` for a fifth of it. Each is one run.

A pool from which jobs claim memory was not built. With every computing job bounded, the two turns of a core are that pool.
A lead takes no turn, and by reading had two holes: it held every window of its span, and a strip for every pair of a range and a large window, which grows with the square of the size.
Now blocks keep their own rows in scratch, and strips are joined 16,384 at a time.

## What a test found

An independent tester compared windows with a plain sort of the packets: 1.4 million of both families and ARP, from taps of 1 to 150 threads over three days, on a folder and on four nodes.
All agreed, and so did appends, grown files, and folders that 0.4.0 to 0.6.0 built. On 12 million IPv6 packets of 16 threads, a node's own memory peaked at 593 MiB, and killing one changed no answer.

- **The new tests were weaker than R5's third case.** That case also showed that a grown file's receipts are joined. With a rising clock, a merge gives the same windows whether they are or not,
  and all ten tests of `test_order.py` passed with the joining removed. Two now step the clock back, one of them under `--hour`, and both fail without it. The script's third case gives `[3, 3]`, which is the plain merge.
- **Not changed:** one stray time in a thread's file. Five hours ahead, it holds the rest of the file until its end, which changed 22 of 37 windows. Three hours behind, on the last packet, it puts the whole file at its start, which changed all 37.
  Each file keeps its order by design, such times are rare, and the manual says so.
