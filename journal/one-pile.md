# One pile for both kinds of leaves, and what else a packet costs

**The problem.** On 219 machines [the table's leaves](table-at-scale.md) raised an upload's cost from 699 ns a packet to about 1,100. The target from `send` to readable bytes is 600, and `build` was 1.3 times its best peer where 2.5 is wanted.

**The result.** Leaves take a third less CPU, adding the table a seventh to a third less, and bands move two fifths fewer bytes. **No target is reached.**

Figures are CPU nanoseconds or bytes a packet unless they say otherwise. The machine was so busy that a core did about two thirds of its usual work, so compare only within a row.
"Full" is four files of 5.2 million packets from a generated day of 25 billion, which the work was tuned on. "Flood" is a small day with another seed and a spoofed flood, which it was not.

## Where the time went

`perf` on one piece gave 390 ns, of which 230 came before any leaf. The leaves' 160 were three hash tables (34), five sorts with their NumPy calls (50), coding (24), and Python, copies and page faults.
Adding a row of the table cost 140 ns at each level, and 215 without AVX-512, against 43 for a link. zstd had over a quarter of that.

## The changes

| Change | What it gained by itself | What it costs |
| --- | --- | --- |
| **One pile.** An *entry* is a link, a service and a minute. Entries are sorted by source and then by destination, and all sections are sums of neighbours. A destination's minutes need no sort, since a leaf has one hour | 45 to 80 ns, on Full and both profiles. A scanner 639 to 443, and one of IPv6 1,250 to 743 | Both kinds of leaves now end at the same packets, and `build --packets-only` keeps the old pile |
| **Smaller blocks in leaves:** 4,096 words of keys, or more in a leaf of many packets. A band takes whole blocks, and a piece's leaf had only about 20 | 16 bands moved 14.7 bytes, and then 10.8. For 45 bands it is 25.9 and 14.3 | 2% of a leaf's size, and about 2 ns |
| **Our own Huffman frames for strips.** zstd's search for matches can't be turned off. They are ordinary zstd frames, so the format is unchanged | A level of sums 130 ns a row to 110. Leaves are cheap enough to code now, and the table's are a quarter smaller | 9 ns before the acknowledgement, and 115 lines of C. Stored rows are 1% smaller on Full, and under 2% larger on the lifelike day (projected from a third of their blocks) |
| An AVX2 loop that packs strips, and a plain one that unpacks only the rows that have bits | 205 ns a row to 165, without AVX-512 | |
| The plain merge works from both ends | 22 ns a row to 13, without AVX-512 | |
| A full window's keys are handed over, and not copied, before the carry | The copy had 1.5% of a piece's samples. No gain showed through the noise | |
| `drill` walks the decoder's own memory, and its loops know their width | 3 to 9% | |

A strip goes to the library if its symbol changes in under an eighth of the rows, or under two thirds as often as chance would have it. Huffman alone made the lifelike day's strips a third larger. The rule leaves about half of those to the library, and a sixth of a backbone's.

`python -m bench.piece_leaves` gives all of it together, for 16 bands and two levels. Each entry is before and after, as the worse of two runs in turn.

| | Counting | Of that, leaves | Adding the table | Bytes of slices |
| --- | --- | --- | --- | --- |
| Full | 372, 326 | 136, 98 | 141, 123 | 14.1, 8.7 |
| Full, with AVX2's loops | 399, 328 | 161, 97 | 211, 138 | The same |
| Lifelike | 298, 279 | 92, 64 | 84, 80 | 6.8, 3.1 |
| Flood | 450, 404 | 216, 166 | 267, 247 | 21.8, 12.3 |

`bench.hostile_pieces`, with both versions at once on one core:

| | ns | Bytes of leaves | Peak MB |
| --- | --- | --- | --- |
| A scanner | 575, 433 | 16.3, 9.7 | 226, 187 |
| An IPv6 scanner | 1,104, 747 | 26.1, 20.0 | 237, 230 |
| A scan of all ports | 174, 152 | 0.4, 0.1 | 141, 156 |
| A flood with random ports | 269, 247 | 6.8, 3.0 | 206, 165 |

## What failed, or wasn't built

| Idea | Why not |
| --- | --- |
| Partial sums without zstd | It would save 35 ns a row and add 4.5 bytes. On separate machines a byte moved costs about 11 ns |
| A pile's table of 1 MiB or 512 KiB, and smaller chunks of cells | The sift gained up to 4 ns, and the sorts lost as much |
| Smaller hash tables in zstd | Under a tenth of its time |
| A plain strip packer in three passes without branches | It saved 18 ns a row, and AVX2's 30. I had blamed missed branches, but it was bound by its instructions |
| Decoding ahead into a ring that holds the whole piece, to spare a copy | 85 ns against 87. Writing to cold memory is the cost |
| Prints from the entries | They would cost 7 ns less, and no longer check the pile |
| Transposing sums and not leaves | Not built. With one pile the second orientation's sort costs 8 ns, and a cluster would need a second exchange |
| One native call for a piece | Not built. Python is now about a tenth of a piece |

A wrong guess: I took the rows' sums to be bound by memory. An array of four sums went through the stack and stalled on each row, and four variables halved their time.

## Against the targets

**Nodes.** Six local nodes on three cores took Full in turn: 951, 1,039 and 1,019 ns before, and 1,039, 914 and 961 after. The later version also has other changes to uploads and rounds.
That is a gain of about 3%, which the noise could hide. Six nodes are one band, so fewer bytes of slices don't show there. Of one run's 933 ns:

| Python | Kernel | libc, mostly copies | TLS | Checksums | Decompression | Walk and identity | Piles, tiles, parity and sketches |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 219 | 100 | 109 | 59 | 25 | 117 | 51 | 253 |

So **over half is in moving bytes and in requests.** Among the samples that hold the GIL no function has 6%, but for the event loop and the hand-over to threads. Counting a piece alone takes 310, and adding it twice 155, which leaves 135 of the target for everything else.
A carry's window costs 33 ns to pack and unpack, and 2.3 bytes a packet. Only larger pieces would shrink that.

**`build`.** `bench.build` now has peers that make all its sums (`bench/table_peers.py`). They find as many cells and rows as `build` does. Like it, they group packets once and add the rest up from that.
For Polars, one key of 128 bits grouped in 90 ns against 119 for two columns, and the streaming engine added rows twice as fast as the other. These are the median (worst) seconds of three, for 20 million packets.

| Cores | Decompression | `build` | 0.9.0's | Polars | DuckDB | `--packets-only` | GraphBLAS, packets only |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2.83 (2.88) | 8.01 (10.61) | 9.78 (13.89) | 13.63 (16.80) | 17.08 (18.40) | 5.73 (9.72) | 4.53 (4.79) |
| 3 | 1.56 (1.60) | 4.61 (4.75) | 5.54 (6.00) | 6.89 (10.25) | 7.96 (8.79) | 3.13 (3.42) | 2.65 (2.91) |

That is 1.7 and 1.5 times the best peer (target 2.5), and 2.8 times decompression (2.1). The earlier 1.3 was against peers that made fewer sums, so the two don't compare.
Decompression has about a third of the samples, the walk, identity and prints 14%, piles and sorts 13%, coding and adding 18%, Python 13% and the kernel 7%. Half of that Python is start-up. The walk is about 250 instructions a packet, none of them with 2% of its time.

**`drill`** is projected at 230 ns, from 250 (target 200). Over a third is decompression.

**Stored bytes** stay at about 52 a cell (target 50). An ideal coder of single symbols would save only 0.9 more, since most of a row is its address, tap, hour and bytes.

## Changed tests

| Test | Change |
| --- | --- |
| `test_each_kinds_leaves_are_the_same_with_or_without_the_other` | It required fewer leaves of links than of the table, and now as many. It still compares their bytes |
| `test_bytes_that_differ_from_the_receipts_are_not_kept` | It spoils the cells of `Entries`, which replaced `TallyPile.cells` |
| `test_a_scan_of_every_port_takes_bounded_memory_and_little_room` | Its limit of 4 bytes was an expected failure, and passes again. The looser case has gone |
