# A backlog on one-core nodes

**Problem.** A node should take 0.8 million packets a second from a backlog, with a tap for each node. That leaves its whole machine 1,250 ns a packet.
It took 0.27 million with 40 taps on 120 nodes, which were half idle, and nobody knew why.

All runs here used `python -m bench.day` on separate one-core machines, whose traffic goes through a tunnel on that core. A packet is 49 bytes of a zstd file, and a node receives 74 with the parity.
The hosts withheld 10 to 20% of each core while traffic was heavy, and equal runs differ by about 5%. Each figure is one run, and every run's answers were right.

## Why nodes idled

The nodes' logs showed it. A tap began eight files at once, so nearly all of its backlog was placed in the first second, before anything was known about the nodes' pace.
Each tap has only a few streams, and those gathered at the slowest nodes. Three nodes had 25 to 48 shards under way, while others had none.

## What each change gained

| Step | Million packets a second for each node | Busy | A packet costs the process, and its machine, ns |
| --- | --- | --- | --- |
| **12 nodes, three of them control nodes, and 12 taps** | | | |
| Before, with 40 million packets a node | 0.43 | 64% | 742; 1,490 |
| A one-core tap begins two large files at a time. The coordinator counts what each node owes. Shards bypass the page cache | 0.59 | 75% | 682; 1,279 |
| The same again, when the coordinator's machine was slow and 40 shards gathered there | 0.46 | 70% | 804; 1,520 |
| The same with no background rounds | 0.72 | 69% | 484; 956 |
| **9 nodes that hold data, as in a large cluster, and 12 taps** | | | |
| [Late binding](late-binding.md), with rounds all the time | 0.55 | 98% | 826; 1,524 |
| The same with no background rounds | 0.81 | 97% | 537; 1,016 |
| TLS decrypts into the disk's blocks. Only the first sender in a node's queue polls. Rounds rest throughout | 0.83 | 94% | 513; 996 |
| **9 other, slower nodes, and 8 taps** | | | |
| Rounds rest throughout | 0.68 | 96% | 624; 1,215 |
| **Rounds rest until a step is waiting**, twice | 0.59, 0.62 | 96% | 748; 1,421 and 721; 1,333 |
| The same, with writes of 4 MiB and not 1 | 0.59 | 94% | 700; 1,351 |
| The same, with writes of 1 MiB and steps half as large again | 0.61 | | 727; 1,353 |

In the first four rows "busy" covers the whole run and leaves out what the hosts withheld. In the others it is the share of 20 s in the middle that was not idle.

**The page cache.** Writing and syncing 24 MiB files cost a machine 3.5 ns a byte in fresh pages of the cache, 0.5 in recycled ones, and 0.04 to 0.08 with `O_DIRECT`. Reading cost 0.2 through the cache, and too little to measure without it.
A fresh page is dear because the host must find memory for it too. So shards and large copies are written past the cache, and a piece is read back once, whole, into reused memory.

**The receiving path.** On loopback, on a busy machine, a byte cost the receiver 3.1 ns through aiohttp's stream, 2.8 with writes of 4 MiB, and 2.5 with a buffered protocol in aiohttp's place. TLS and the kernel alone took 1.8.
On separate machines the share of `memmove` fell from 5.5% to 2.4%.

## The roofline

Nanoseconds of a node's core for each packet, with rounds resting. "Spent" is `perf` on two of the nine nodes for 20 s, scaled to the 1,150 ns that a packet then took. It includes what the host withheld.
"Least" is from `python -m bench.upload_roofline` on a faster machine, but for the first line. That is bare TCP between the same machines, which carried 177 MB/s to a node on average, and 109 to the slowest.

| Line | Least | Spent |
| --- | --- | --- |
| The tunnel | 420, with the next line | 345 |
| The kernel in our process: sockets, disk, page faults and switching | | 135 |
| The cipher | 45 | 63 |
| Copies and the allocator | 10 | 50 |
| Checksums, on arrival and before counting | 7 | 15 |
| The sketch | 17 | 31 |
| Decompression | 80 | 132 |
| Walking, sorting and encoding leaves | 55 | 53 |
| Python and its event loop, of which no function has a twentieth | 0 | 195 |
| Idle, and the machine's other processes | 0 | 131 |
| **Taking the upload** | **634** | **1,150** |
| Adding the leaves to the day, in one round. A node sends 6 bytes and receives as many, which is most of it | 90 | 240 |

Those two nodes had a fifth fewer pieces than the average, so their counting lines are low.

## Who pays for the adding

Uploads alone meet the target, but then the adding is left for afterwards. With rounds all through the backlog it cost 320 to 500 ns a packet, since each round reads and writes much of the day again.

| Background rounds, while senders queue at most nodes | Backlog, s | Then publishing, s | Together |
| --- | --- | --- | --- |
| Run all the time | 110 | 10.7 | 121 |
| Rest until the backlog ends | 72 | 16.4 | 89 |
| Rest until the backlog ends, on the slower nodes | 88 | 18.5 | 107 |
| **Rest until a step is waiting**, on the slower nodes, twice | 102; 96 | 2.2; 4.8 | 104; 101 |

Few, large rounds cost least. But after resting throughout, a close would wait for all of the adding, however long the backlog was, and close time matters most.
So **rounds rest only until one step is waiting**, and the backlog pays for its adding. The target of 0.8 million is then missed.

What holds it is the node's one core, which is then 96% busy. On the faster machines an upload and its adding come to about 1,390 ns, and on the slower ones to about 1,600.
The tunnel and the kernel have over two fifths of that, and the bytes can't be fewer while one of three zones may be lost. The least of all lines is 724 ns, so the hardware alone doesn't rule the target out.
The largest line that is ours is Python, and its profile is flat. The last three attempts, which were the buffered protocol, larger writes and larger steps, each gained under 5%.

## When nodes are the senders

With 20 nodes that also sent their own backlog, a packet cost a machine 1,768 ns, and the hosts withheld a fifth more. Every core was busy, at 0.42 million packets a second. Each byte then crosses a node's tunnel twice.
Two nodes were called down when the rounds began. The coordinator had too few leases open to know the backlog for one. It now also waits three times as long for a heartbeat once senders have queued at most nodes for 10 s.

That was not enough. On 120 nodes that sent their own backlog, at `8477843`, a packet cost a machine 2,019 ns, of which 950 were the kernel and the tunnel. Seven nodes were called down, and one step of adding took 110 s. Steps now [come before new shards](last-second.md#a-backlog).

## Rounds that fell behind

In a full day's backlog on 459 machines, files came at 25 to 30 a second. Steps of about 1,400 files took up to 108 s, so the close after the backlog took 52 s.
A round of 527 files took 55 s, and one of 1,951 took 115: much of the time goes to the slowest of many saturated nodes. Two things were changed together, and neither has been timed alone.

- **Rounds double while their day stays behind,** up to four steps. An awaited round was meant to take four already, but its limit of 1,500 receipts had stayed that of one. A pass grows [only to two](bytes-and-services.md#two-steps-at-once).
- **A large or background round waits for a busy holder.** Stand-ins were made 444 times, mostly while a holder was quiet or slow, and each costs its equally busy neighbours a piece from parity. Such a round now tries for 20 s, or until the holder is down. Then it asks for all of that holder's leaves at once.

## Calls that only a close needs

Two kinds of call shorten a close, and were made in a backlog too. Now neither is, while the heartbeat says that there is a backlog. The gain in seconds has not been measured.

- **Pushed slices** were 19 calls a second on each of the 459 nodes. They expired before their round came, or the nodes' own sums replaced their leaves.
- **The empty call before a carry** opens its connection early. In a backlog no file gains from a quick chain. Outside one it stays even on an open link, since idle links are slow to wake.

Senders that each have one or two files open under a tap's name of their own make no backlog by that rule, and still pay for both.

## What was left alone

| Lead | Why |
| --- | --- |
| An inherited lease that nobody ends holds its tap's sign-off for 10 s | A new coordinator can't tell it from one whose sender is still looking for it. A shorter wait could let a sign-off miss a file. How those leases came to be left was not traced |
| On nine local nodes, a round ends later than in 0.6.0 | From its last level to the lead's answer takes 0.05 to 0.15 s, against 0.01 to 0.04, on a busy machine. That is when the lead joins and stores its top lists, which now have 1,000 entries. It was not profiled |
| A stand-in takes 20 s on saturated nodes | Not attempted |
| A node's credit for a pass's waiting looks like [the coordinator's](standing-back.md) | It bounds the wait for appends and background rounds, for which the cluster never stands back. Without it a pass would either never run beside live taps, or never give way to them |
| A recount has two ways round a stalled node | Help needs idle neighbours, and no pass gets it. Leaving the rest to the group needs the probes to see the stall. So neither covers the other |
