# The large site

## Release 0.10.0

**The question.** With 300 live taps of 16 threads at 11.6 million packets a second, how old is `--so-far`, how long is the close, and what limits each?
One machine bears 16 such taps at most, and can't show a round that waits for the slowest of 64 workers. The smallest cluster that answers it has the site's 256 cores, three control nodes and 120 cores for the taps.

It ran twice at `6ec1cf9e`, on the same 98 machines of four cores: three control nodes, 64 workers, 30 for the taps and one to watch. Files rotated every five minutes, `keep_snapshots_s` was 30, and the day began empty.
The writers were never over 0.6 s late in the first run, and a watcher took at most 0.14 of a core. No node was called down, and the coordinator never changed.

| | Target | Packets of the usual size | With the uncounted fields cleared |
| --- | --- | --- | --- |
| Ten minutes' packets; cells | | 6.96 billion; 304 million | The same |
| Every tile against the truth | | **Not checked** | Right |
| A packet's age: median | | 7.2 to 8.9 s, in each of the first eight minutes | 8.5 s |
| The same: 99th percentile; most | 10 s | 12.6 to 18.6 s in those minutes; 198 s | **16.9 s;** 94 s |
| The close | 5 s | **156 s,** on full disks | **23 s** |
| A round: median; most | | 1.3; 9.9 s | 1.3; 3.9 s |
| Appends and other receipts a second | 1,600 | About 1,150 until the disks filled | 1,110 |
| The coordinator's share of a core | 0.5 | 0.66 to 0.82 | **0.67 to 0.88** |
| Its memory | | 2,107 MiB | 1,685 MiB, and nearly level from the sixth minute |

**The first run filled the disks.** We had projected 17 GB on the fullest worker. The three that we looked at reached their limit of 19.5 GB in the eighth or ninth minute, and fell to 14 or 15 once their appends had been compacted.
Appends were refused, compaction was refused too, and `--so-far` stood still for 86 s. The cluster freed the room by itself, and closed the day. We wiped it for the second run before we saw that it had closed, so its tiles were never checked. Its count of cells is that of the second run.

### Where the second run's time went

**The limit** is about 3 s for the median packet, which waits half of a 3 s interval and one round, and about 2 s for a close, which is one append and one round. Those are sums of measured steps with no queue, so they are projections.

| Seconds after the end of writing | Half of the taps | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- |
| Their last packets were acknowledged | 6.4 | 7.6 | 22.0 | One watcher was in [a stall at its rotation](rotation-stalls.md) |
| Their files were confirmed | 12.0 | 14.1 | 18.3 | Waiting for the coordinator |
| Their last call before the sign-off was answered | 16.0 | 17.2 | 22.0 | Twelve asked 8 to 16 times in series |
| The day was published | | | 23.0 | The round took 0.7 s |

The workers waited. In the mean a worker had 2.85 of its four cores idle, its node used 0.67, its host took 0.18 and its disk 0.02, and the rest was the kernel and the network's tunnel.
A bundle of appends waited 3.4 s for its answer in the median, and 7.3 s at the 99th percentile. Only 0.2 s of that was counting.

**What stands in the way is the queue at the coordinator.** Its commits are serial, and one held about 200 appends in every minute. As its loop got busier they fell from 7.6 to about 4.5 a second, so most taps' bundles were queued at any time.
The median age is then 2.1 s until a packet is cut, 0.8 to send it, 3.4 for its commit, 1.1 until a round begins and 1.3 for the round. A close is four such waits in series.
The constant 200 suggests that commits are full by their bytes, which was not measured. Smaller receipts, a bundle's as one, or several commits under way are the next things to try.

**Not shown:** a day of 20 billion cells, or 30 months of days, beside these taps. The second run's packets were 19 bytes each in a capture, and not 47.
The real commands took 0.5 to 0.6 s for `stats`, a row, a column, `top` and `host` on that day, and 1.5 s for `stats` of a /3. Their answers were not checked.

## Release 0.7.0: the questions

One node has held 80 million cells under live taps on one machine. 256 such nodes need a terabyte of memory and five of disk, so these need separate machines:

1. Is a day of 20 billion cells counted right, beside 30 months of days?
2. With 300 live taps at that site's rate, how old is `--so-far` and how long is the close, when each round waits for the slowest of 251 owners?
3. What do questions take at that size?

The smallest cluster that answers them has the site's 256 cores, and about 30 more for the taps.

## The run

`bench.large_site` ran once, on `b551a197`, with 256 one-core nodes of 4 GiB, of which five were control nodes. The taps had 38 more cores. The machines' hosts took up to a fifth of some cores.

- **The day** had 4,769 files with 25.3 billion packets, or 1.26 for each cell. Their fields of noise were cleared, so a packet took 19 bytes. The usual generator needed 39 billion packets for those cells, which the disks didn't hold.
- **The 913 earlier days** had 20,000 packets each.
- **`keep_snapshots_s` was 30,** and not 120, to fit the disks. A worker had 18 GB at the end, with the bytes of only 759 files.

**Every count was right.** The day ended with 28,044,113,478 packets in 20,018,870,925 cells. The packets and checksums of all its tiles, for the day and each hour and in both orientations, agreed with the generator. So did `stats`' packets, a row and a column.
That is after a kill of every node while the earlier days came, five unplanned changes of coordinator, and a kill of all 300 watchers, whose files then came again from their beginnings.

### Months of days

Sixteen clients published 4.5 small days a second. With 251 at once that fell to 0.8, the coordinator's core was full, and it lost its term once. We went back to sixteen.
The large day's rounds queued behind those days, which delayed its first two by a minute or two each.

### The backlog

The median sender ended after 258 s, and all but eight after 345. The last, on a very slow machine, took 518 s. The three rounds had 999, 1,998 and 1,772 files, and took 93, 251 and 251 s. So the day was added up 13 minutes after its first file.
A worker's peak memory was 727 MiB in the median, and 985 at most.

In the last two rounds the cores were about half idle:

- Sound nodes were called down four times, for moments. The second round made 926 leaves again, and waited for those though their holders were back. A task now stops waiting when its holder is up.
- A pass over bytes ran beside a round that was 3,700 files behind. It now waits.

Neither change has run on separate machines.

### Live taps: the first try collapsed

The 300 watchers sent 11.6 million packets a second in all, which is a trillion a day. The coordinator lost its term three times in 30 s, and then took under one append a second, of the hundred that were offered.
Nearly half of its time went on [comparing each append with the files that cover the same time](shared-packets.md). Those were 200 hour-long files of the backlog, from taps that weren't listed. A sample of an hour says nothing about three seconds, so each append also called for about 190 readings of captures.
The live taps were not listed either until a minute and a half in. Sound nodes were called down 13 times, and one worker reached 1,546 MiB. We killed the watchers after six minutes.

A site meets this if unlisted taps send long files, and others then send short appends for the same time. Listing the taps ends it.

### Live taps: with all taps listed

| | Target | Measured |
| --- | --- | --- |
| Packets a second that were taken | 11.6 million | About 11, for 240 s |
| A round | | 8 to 11 s for two minutes, and then 14 to 26 |
| The oldest packet that `--so-far` lacked | 10 s at the 99th percentile | 56 to 78 s, in the last three readings |
| The close | 5 s | 42 s |
| The coordinator's share of its core | | 0.57, and its machine had no idle time |
| A worker's share: median (most) | | 0.30 (0.48) |
| Peak memory of a worker: median (most); of the coordinator | 1,024 MiB | 790 (1,105); 1,063 |

There is no percentile. The observer first listed its 300 taps one by one, which took nearly the whole run, and the writers began 24 s late and caught up. The bytes of the backlog were also still being counted, which a site that is live all day wouldn't have.

**The limit is the coordinator's one core,** which it shared with etcd and the network's tunnels. A fifth of its time went on admitting appends, a seventh on placing them, and most of the rest on their calls. At 0.57 of a core for about 90 appends a second, each costs 6 ms.
The workers had room: 46,000 packets a second took 0.30 of a core, which projects to about 150,000 for a whole one.
Each round also had about 42,000 tasks, since 300 taps' packets touch nearly every tile. At [0.65 ms a tile](misses-close-and-upload.md) that is only 0.1 s for each worker, so the seconds are waiting. We didn't trace for what. Rounds of a few appends took 1.8 to 4.1 s.

Not tried: control nodes of several cores, as the manual advises; longer appends when the coordinator is busy; and one call for the lease and the receipt of an append.

### Questions

These are single runs of the real command, beside the pass over bytes.

| Command | Seconds |
| --- | --- |
| `status`, with 914 days | 0.9 |
| `stats`; `top -n 1000` | 0.45; 0.58 |
| A row; a column; `host` | 1.06; 0.71; 0.86 |
| `stats` of a /3 | 31 |
| `seen` of one address over 90 days | 3.2 |
| `top` over 30 days | Stopped after about 37 |

That `top` adds 29 small days to the large one, so no stored list answers it, and it scans 1.6 billion sources. `stats` over the 913 small days was not reached, so their counts were not checked.

## What is only projected

A trillion packets would take 48 TB at the usual size, and their cost was measured for four minutes. Thirty months of such days were not held.
