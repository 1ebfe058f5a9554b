# Making the table's leaves in the upload

**The problem.** [The table](format-7.md) needs each packet's ports, flags and minute, in the one reading that makes the links. The next piece of an upload waits for that walk, and a flood can give every packet a row of its own.

Figures are CPU nanoseconds a packet, on a busy machine where equal runs differed by up to a factor of two. So compared runs were made in turn.

## The choices

| Question | Chosen | The other way, and why not |
| --- | --- | --- |
| What the walk does | It only *notes* two words: both ports with the minute, and the wire length with the handshake. The service and the prints come after the carry has left | Prints in the walk's runs would lengthen the wait for the carry, and untimed packets have no minute yet. Not built |
| Reading ports | A short form for IPv4 without options. Noting adds 9.5 ns to the walk | The general form everywhere added 14 |
| `build --packets-only` | It notes nothing, so its receipts have no prints | Prints in every count cost it 20 to 38 ns more than 0.9.0's |
| Adding up | A slot has all four sums in one word, and is pushed out once it has 512 packets or 2^33 bytes. So no sum can overflow there | Four words would double a slot. Not built |
| A pile's table | 2 MiB, as for links | 256 KiB to 4 MiB were within the noise, on three kinds of traffic |
| The links' leaves | They have piles of their own, so they are the same with or without the table's | Folding them from the rows came first, and saves a sort. But the rows then decide where a leaf ends, and a round can take a recount's leaves in place of absent ones only if they end alike |
| In a migration | Uploads make none, and the table later reads the captures | No table is added during the halt, so they piled up, and disks that were 68% full lost two days' captures |
| When the table's leaves go | An audit deletes them once a snapshot with all its copies has added them | Keeping them as long as the capture costs 8 bytes for each of a backbone's packets |

## Hostile traffic

`bench/hostile_pieces.py` counts one piece on one core, and checks its fingerprints. Memory is the whole process's.

| Traffic | Packets | ns each | Bytes of leaves each | Peak MB |
| --- | ---: | ---: | ---: | ---: |
| A scanner | 500 million | 271 | 16.3 | 288 |
| The same | 50 million | 275 | 16.3 | 268 |
| An IPv6 scanner | 50 million | 595 | 26.1 | 254 |
| A scan of all ports, again and again | 50 million | 94 | 0.4 | 143 |
| A flood with random ports | 50 million | 138 | 6.8 | 205 |

Four local nodes took 59 million such packets, with 24 GB on one link, and added up their table. The largest node peaked at 738 MB. No cluster has had the 500 million.

## What a packet costs the nodes

Six local nodes shared four cores, for `generate --packets 2e7 --taps 4`. All runs gave the same bytes, and passed `verify`.

| | Upload | Publication | Until bytes can be read | All |
| --- | --- | --- | --- | --- |
| 0.9.0 | 537, 454, 499 | 212, 192, 189 | 720, 682, 695 | 1,469, 1,328, 1,383 |
| With the table | 533, 689, 645 | 164, 209, 202 | 342, 308, 319 | 1,039, 1,206, 1,166 |

**The target of 600 is missed.** Bytes came 2.3 to 2.5 s after the publication, against 5.0 to 5.2.
In a quieter run of 888, Python had 226, the kernel 165, libc 65, coding tiles 157, decompression 73 and TLS 52. The walk, the identity and the piles had 42. No symbol but Python's own loop reached 5%.

**One native call for a piece was not built.** The Python between the decoder and the walk is about 3% of `build`'s samples, and under a tenth of the samples in which a node holds the GIL during an upload. Most of a node's Python is in requests, threads and sorting's NumPy calls.

## Reading captures again

`drill` took 75 ns in the walk, since describing packets ruled out its short cuts. In a folder it also got the library's zstd, since its stream couldn't seek.
With both mended, `drill --by dport` on that day takes 243, 281 and 257, against 337, 310 and 364 at the same time on another core. By their shares of the samples, the walk gave about 45 of that, and the decoder the rest. Decompression is now 45%.

## Changed tests

| Test | Change |
| --- | --- |
| `test_the_backbone_profile_keeps_the_bytes_that_benchmarks_rest_on` | Generated connections now have handshakes and replies. The test undoes just their flags and the order of their ports, and requires the same digests as before |
| `test_a_disk_that_is_started_under_another_id_and_address_keeps_its_slots` | Its machine no longer happened to get a shard. It takes the one of the last three that has most |
| `test_earlier_releases_meet_a_fence_on_just_the_days_that_have_verdicts` | Earlier releases refuse every new manifest, so it tells a fence from the day's own manifest by today's format number |
| `test_another_programs_files_on_the_disk_that_most_nodes_share_cost_no_capture` | Slots now move only once that disk is full, which then freed it. The other program takes that room too |
| `test_captures_make_room_though_the_bytes_that_their_day_owes_are_large` | A table fits on disks that are 80% full, so that case must now pass. [J316](bugs/J316.md)'s expected failure is at 95% |
| The walk's fuzzer | It compared a walk with details, which took no short cuts, to one without. It now compares both to a `plodding` one, and their details too |
| `test_partly_kept.py` | A drill by tap and service was refused without its captures. It must now give the right sums |
| The three tests of `ServicePile` | Two went with it, and `tests/capture/test_table.py` has their like. The third spoils the table's bytes instead |
