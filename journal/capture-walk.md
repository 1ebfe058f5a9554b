# Walking records in C, and turning windows into leaves

A capture is a chain: each record's length says where the next one starts. The budget for everything beyond decompression was about
20 ns a packet, since zstd alone takes 70 and the fastest peer spends about 75 more.

All figures are from a shared 32-core AMD EPYC virtual machine that was busy with other work. The same loop took 4 ns in one run and 9 in
the next, so options were run in turn, and only figures in one table compare. The data is from `bench/plain_captures.py`.

## Python, NumPy or C

`python experiments/capture_walk.py FILE`, CPU time for 300,000 packets, nine runs. All five give the same keys.

| Way | Median ns a packet | Best | What it can read |
| --- | ---: | ---: | --- |
| Python, with `struct` | 384 | 238 | Ethernet and IPv4 |
| Lengths in Python, fields gathered by NumPy | 215 | 157 | The same |
| NumPy guesses the starts from the time bytes, and checks that they chain | 66 | 60 | The same, while the high time bytes don't change |
| NumPy at a fixed stride | 17 | 15 | The same, if every record has one size |
| C | 7 | 6 | Everything |

Only the fixed stride is near the budget, and real captures don't have one. So the walk is native. It stops at anything rare
(a pcapng header, a record that spans two chunks, any fault), and Python decides what that means.

## Inside the loop

On a chunk that is in cache, best of 500 runs:

| Version | pcap | pcapng | VLAN |
| --- | ---: | ---: | ---: |
| One loop for each format, which counts each second's packets as it goes | 4.3 | 5.5 | 7.3 |
| Records only where each second starts | 4.1 | 5.8 | 7.4 |
| The same source, inlined with "Ethernet, no details" as constants | 2.5 | 5.4 | 5.7 |

The first measurement was 9 ns, and turning off the compiler's vectoriser seemed to halve it. That was a wrong guess: on repeats, both
builds gave either 4 or 9. A loop that doubles with a busy neighbour is probably bound by its instruction count, and the constants cut that
without a second copy of the logic.

A prefetch 4 KiB ahead took a walk over cold memory from 6.7 ns to 3.2 (1 KiB ahead: 4.2).

Time is not stored for each packet. The loop writes a run whenever the second changes, so an ordinary window has a few runs, and Python
splits a window by hour only when its first and last hours differ. With the clock jumping among 24 hours at every packet, a count takes
about 110 ns a packet, and among 2,000 hours about 600.

### A short loop for plain records

The general loop still took 7 to 10 ns in a whole count on a busy machine, where it is bound by its instructions. After each record that it
has judged, a second loop now takes the following ones for as long as they are of the same second, are IP on Ethernet with the same VLAN
tagging, and pass tests that are stricter than the general ones. It can only accept: anything else goes back. In a whole count of generated
traffic the walk went from 10.4 ns to 6.0, in profiles where zstd took 171 and 147. In cache, pcap went from 2.7 to 1.9, and VLAN from 6.4 to between 2.5 and 3.0.
The fuzzer walks every input with and without the short loop, and the results must be the same.

### Tags and labels

An MPLS pseudowire once measured 2.2 times Ethernet, against a target of 2. Its frame takes four turns of the loop that peels tags. That loop is now inlined for Ethernet,
tries the usual tags first, and goes down a label stack without a turn for each label. The walk alone, in cache, on an idle machine, the two builds alternated, median of 2,000:

| ns a packet | Ethernet | Two VLAN tags | MPLS | Pseudowire | PPPoE | SNAP | Linux SLL | Mixed |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 2.6 | 12.1 | 13.7 | 14.3 | 10.9 | 12.4 | 10.5 | 13.0 |
| After | 2.7 | 9.4 | 9.3 | 10.6 | 9.0 | 13.3 | 10.6 | 11.0 |

In a whole count the pseudowire went from 1.6 times Ethernet to 1.4, and in a second series from 1.5 to 1.3. So the 2.2 did not repeat even on the old code, and the change explains only part of
the difference. The loop is bound by its instructions, and the same build took 7 ns and 14 within a minute on the busy machine.

The short loop could take any framing, if the general one left it a mask of the bits that it had looked at. Every read would then have to be marked, for rare forms that now meet their target, so it was not built.

## From windows to a leaf

The first version sorted each window and merged. Then it sorted batches, since NumPy's vector sort gains more from a larger input than it loses to the cache:

| Windows in a batch | 1 | 2 | 4 | 8 | 16 | 50 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| ns a packet | 9.7 | 8.6 | 8.3 | 7.8 | 7.5 | 6.6 |

One sort for the whole leaf is the cheapest, but it would put 33 ms after a file's last byte, where close time pays for it, and hold 51 MB of keys.

Four packets in five repeat an earlier one's key. So a table now counts repeats as they come, and only the keys that miss it are sorted, once for the
leaf. A slot changes hands only while it holds no repeats. No count is ever evicted, so everything that is sorted is one plain word, and the table's counts are
looked up after the sort. Ways to do that, alone, on 5 million keys. Each entry is the table's ns a packet, the share of keys that it passed on, and their sort's ns a packet:

| | Plain captures | `hypersum generate`, whose flows come in bursts |
| --- | --- | --- |
| Batches of eight windows, and a merge | 7.9 in all | 7.9 to 9.1 in all |
| One loop, 2^17 slots | 3.7, 20%, 1.7 | 3.5, 32%, 2.7 |
| The same, 2^19 slots | 6.1, 11%, 0.9 | 7.1, 14%, 1.3 |
| **Three loops over 256 keys: prefetch, count the hits, place the misses. 2^17 slots** | 2.9, 20%, 1.7 | 3.5, 32%, 2.9 |
| The same, 2^19 slots | 2.9, 11%, 0.9 | 3.5, 14%, 2.3 |
| The newest key always takes the slot, 2^17 slots | 3.0, 25%, 2.1 | 2.6, 18%, 1.4 |

The last suits bursts best, but it evicts counts, and its figures leave out sorting them: no vector sort carries a count along. The largest table looked
best here, and that was misleading. In a whole count zstd pushes it out of the cache. The time beyond decompression, as a share of decompression in the same run, which cancels most noise:

| | Batches, and the general walk | A table of 512 KiB | 1 MiB | **2 MiB** | 4 MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| Plain captures | 0.36 | 0.25 | 0.26 | 0.27 | 0.26 |
| Generated | 0.34 | 0.33 | 0.32 | 0.28 | 0.29 |

The short walk is in those gains too. A flood gains nothing from a table, so after a window of which over 90% missed, seven go straight to the sort.
`python -m experiments.build_variants` still has the batches.

Noting the misses in a mask of bits, so that no store's address waits for a load, took the table from 4.0 ns to 3.5 on one processor, and from 2.06 to 2.23 on a newer one. It was dropped.

Groups wait by bytes as well as by windows. Otherwise a spoofed IPv6 flood would hold 64 windows of 40-byte cells, 256 MB, before its
transposition.

## IPv6

The target is three times the cost of IPv4. A key of four words can't use the vector sort directly. From packets to leaf, best of
three, where IPv4 takes 14 ns:

| Attempt | One /32 | Many prefixes | One /64 |
| --- | ---: | ---: | ---: |
| Drop repeats by hash, presort on the leading bits, merge-sort the ties | 96 | 83 | 132 |
| The same with batches of one window, or of eight | 91, 107 | 84, 92 | 135, 140 |
| Presort on the leading bits that differ | 82 | 86 | 85 |
| The same, by column and then stably by row | 79 | 73 | 80 |

With the last, a whole count of pure IPv6 took 3.0 to 6.9 times that of IPv4. Its profile showed every 40-byte cell being moved three times: by the
hash step (51 ms for 5 million packets), by NumPy's `take` (71), and by a merge sort (83) that shifted half the cells at every level once it had added two.
Now one native loop fetches each cell once, with a prefetch, adds equal neighbours, and merge-sorts only a run of ties in which it saw disorder. That takes 55 ms.

A fourth shape then stood out: one site's hosts among the world's, which is what a real tap sees. They share all the leading bits, so a third of the cells tied.
When a sample of 512 addresses shows that, the next 43 bits get a vector sort too. Both versions were run at once on one core, with the table of repeats:

| | One /32 | Many prefixes | One /64 | A site and the world |
| --- | ---: | ---: | ---: | ---: |
| Hash step, `take` and merge sort | 71 | 77 | 72 | 88 |
| One fetch | 43 | 51 | 48 | 62 |

The last column is from a second run. In the first it showed no gain (100 against 103), and its profile was led by page faults. A pile now frees its parts before it sorts.

On an idle machine, a whole count of pure IPv6 takes 2.9 times that of IPv4 beyond reading: 77 ns against 26. At `baseline` it was 252 against 34. The largest cost left is encoding four words a key. Numbering the addresses, so as to sort one-word keys, was not built: the numbers would have
to follow the addresses' order, which takes a wide sort of the addresses first.
