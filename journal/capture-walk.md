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

Only the fixed stride is near the budget, and real captures don't have one. So the walk is native: 310 lines. It stops at anything rare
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

## From windows to a leaf

Sorting 5 million keys in batches, and merging the batches:

| Windows in a batch | 1 | 2 | 4 | 8 | 16 | 50 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| ns a packet | 9.7 | 8.6 | 8.3 | 7.8 | 7.5 | 6.6 |

The first version sorted each window and merged. But NumPy's vector sort gains more from a larger input than it loses to the cache.
One sort for the whole leaf is the cheapest, and it would put 33 ms after a file's last byte, where close time pays for it. Eight
windows take most of the gain and leave at most 6 ms. A window is still the unit of coverage.

Where a packet's time went then, each step timed alone: digest 1.4, walk 2.5, fingerprint 1.3, sort and merge 7.8, transposition 2.6,
encoding 4.6. About 45 ms follow the last byte of a 5-million-packet file: the last batch, the merges, the transposition and the encoding.

Groups wait by bytes as well as by windows. Otherwise a spoofed IPv6 flood would hold 64 windows of 40-byte cells, 256 MB, before its
transposition.

## IPv6

The target is three times the cost of IPv4. A key of four words can't use the vector sort directly. Batches and leaves alone, best of
three, where IPv4 takes 14 ns:

| Attempt | One /32 | Many prefixes | One /64 |
| --- | ---: | ---: | ---: |
| Drop repeats by hash, presort on the leading bits, merge-sort the ties | 96 | 83 | 132 |
| The same with batches of one window, or of eight | 91, 107 | 84, 92 | 135, 140 |
| Presort on the leading bits that differ | 82 | 86 | 85 |
| The same, by column and then stably by row | 79 | 73 | 80 |

The last is kept, since it doesn't depend on how addresses share their prefixes. The whole count of pure IPv6 then took 3.0, 3.9 and 4.9 times
that of IPv4 in three runs, so the target is missed. Cache misses in the hash step are the largest cost left. Numbering the addresses, so as to sort
one-word keys, was not built: the numbers would have to follow the addresses' order, which takes a wide sort of the addresses first.
