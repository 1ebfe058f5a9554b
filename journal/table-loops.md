# The table's blocks and loops

**The problem.** A backbone day stores 1.1 rows of the table for each packet. With the first working loops, sorting, coding and adding them cost about 280 ns a packet, where decompression costs 95. The blocks also missed the target of 50 bytes a cell.

`python -m bench.table_loops FOLDER` gave all figures. They are CPU nanoseconds or bytes for each IPv4 row, the least of three runs on a busy machine, where equal runs differ by up to 40%.
Backbone and Lifelike are the days of [format-7.md](format-7.md) at 20 million packets, and Fixed is four files of `bench/plain_captures.py`.

## The block

The first block, in commit 36d56588, was a block of version 1 with keys of two words, and a strip for each further value. It had three faults:

- The codec's vector loops know keys of one and four words only, so a row took 20 ns to decode.
- A link's word lost the trick that stores a busy column as a distance. Each destination of the minutes also stored 32 bits of zeros.
- A last word was either new or repeated as a whole, though its service is mostly common, and its tap and hour are not.

These are the bytes of each part of a summed row, for the choices that were sized:

| | Backbone by source | By destination | Minutes | Lifelike by source | By destination | Minutes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The first block, all told | 5.21 | 5.65 | 4.16 | 3.93 | 5.33 | 2.38 |
| Each link once, with its number of rows | 1.57 | 1.65 | 0.32 | 1.11 | 1.67 | 0.00 |
| The last word whole, with a cache of 128 | 1.77 | 1.94 | 1.17 | 1.22 | 2.10 | 0.47 |
| **Its service with such a cache, and its place** | 1.19 | 1.27 | 1.17 | 0.71 | 1.00 | 0.45 |
| The same, with tap and time apart | 1.22 | 1.30 | 1.19 | 0.79 | 1.04 | 0.45 |
| Bytes, as a length and bits | 1.53 | 1.48 | 1.45 | 1.22 | 1.22 | 1.18 |
| **Bytes, with such a cache** | 1.15 | 1.09 | 1.02 | 0.65 | 0.60 | 0.60 |

A cache changes with every row, which no vector loop can follow. So a strip has up to 32 common values instead, chosen from 256 samples, which fit in four registers.
Generated packets have few sizes, so real traffic will gain less from common values of bytes. On Fixed, whose sizes are uniform, they gain nothing.

## The loops

Both versions ran at once on one core. Each entry is before and after, for rows by source, and then for destinations' minutes. Fixed has 12 leaves of 370,000 rows, and Backbone 960 of 6,500, which are added in two levels.

| | Fixed, rows | Fixed, minutes | Backbone, rows | Backbone, minutes | What gained it |
| --- | --- | --- | --- | --- | --- |
| Sort | 65, 28 | 64, 20 | 29, 18 | 77, 19 | The leading word now has the differing bits of both words, so minutes never tie. Ties are sorted by vectors |
| Transpose | 32, 20 | | 30, 30 | | Keys and values are fetched in separate passes, each with prefetching |
| Encode a leaf | 30, 16 | 41, 12 | 47, 24 | 44, 16 | The new block, and no zstd |
| Decode a leaf | 22, 16 | 26, 12 | 28, 29 | 32, 18 | The same |
| A whole task | 72, 51 | 95, 48 | 207, 147 | 173, 135 | Those, and merging only keys, eight at a time |
| Decode a sum | 23, 22 | 26, 24 | 20, 24 | 20, 23 | Nothing: the loops gained what the further zstd frames cost |
| Bytes by link, from a sum | 27, 11 | 30, 11 | 24, 11 | 24, 7 | `decode_links` reads the links and one strip |
| Stored bytes, summed | 5.6, 4.9 | 5.8, 3.5 | 4.9, 4.0 | 4.2, 2.8 | The new block |
| Stored bytes, in a leaf | 6.5, 8.2 | 7.4, 6.2 | 7.5, 8.6 | 6.1, 5.4 | It was 5.5, 3.8, 6.2 and 3.4 with zstd |

zstd took 20 ns to compress a row's symbols, and 8 to expand them. Its match finder can't be turned off while its Huffman coder stays on. A leaf is read once, so its symbols are stored as they are.
A leaf is always stamped, and so never copied into a sum. Partial sums can be copied, and keep their frames.

IPv6 rows use the plain merge, and take 20 to 40 ns to decode. NumPy's calls cost more than the whole native sort of under 2,000 of them, so small leaves skip those: 166 ns, from 442.
400,000 rows of one link with random ports, of a scanner or of a flood sort in 25 to 35 ns each. For IPv6 that is 63 to 88, after a sort by the last word was added for the first, which had taken 347.
Without AVX-512, a task on such rows takes up to 1.8 times as long.

| Tried or weighed | Result |
| --- | --- |
| Unpacking a lone input straight into the result | No gain that showed through the noise |
| Chunks of 2 or 4 blocks, in place of 8 | The same |
| A smaller hash table for zstd | Up to a fifth less of its time, and the same size. Not taken, since links share the setting |
| An entropy coder of our own | Not built. Huffman alone might halve zstd's share (projected), and can't go below a bit for each symbol |

## Against the targets

**The size is just missed while captures are kept.** Backbone's tiles take 51.4 bytes for each cell of the day, from 60, and its pages 1.1 more. Without the quiet minutes that is about 45 (projected).

**The speed is missed by far.** These are CPU seconds for Fixed on one core, in turn, at commit 9e5ed574. The peers are timed without their start, and make no minutes, opens or accepts.

| | Three runs |
| --- | --- |
| `build` | 7.0, 7.1, 6.6 |
| 0.9.0's `build`, which makes fewer sums | 6.4, 8.3, 7.6 |
| DuckDB, with 0.9.0's sums | 9.3, 11.2, 9.2 |
| Polars, with the same | 10.3, 10.7, 11.2 |
| Decompression alone | 1.7, 1.9, 1.7 |

That is 1.3 times the best peer, where 2.5 was wanted, and 4.1 times decompression, where 2.1 was. Of 320 ns a packet, decompression takes 89, the walk, hashes and piles 65, Python 47 and the kernel 25.
Sorting, coding and adding take the other 90, for links and table together, and no loop there has over 11. So the target needs every part to shrink. The largest step left here is to transpose sums and not leaves, which would spare two fifths of the leaves' rows.
