# The tile codec

A cell is encoded into a leaf, into its hour and into the day, and again at each round. Encoding and decoding were two thirds of the first version's
time for a task. The result also had to be smaller than sorted zstd Parquet, and readable a few thousand cells at a time.

## What was built

`python -m experiments.core.encoding` compares three codecs on blocks of 8,192 cells, and reads every block back. Each entry is bytes a cell, then
nanoseconds a cell to encode and to decode: the least CPU time of alternated runs, on a busy AMD EPYC virtual machine.

| Codec | Plain | Generated | Flood | IPv6 |
| --- | --- | --- | --- | --- |
| Differences, byte planes and zstd, in NumPy | 4.31, 28, 22 | 4.63, 30, 26 | 1.21, 29, 29 | 19.2, 97, 97 |
| A bit length for each 32-bit field, and a table of recent columns | 3.66, 16, 10 | 4.13, 16, 11 | 2.35, 19, 14 | 18.7, 41, 34 |
| **One tagged value for each word** | **3.51, 10, 7** | **3.90, 9, 7** | **1.10, 11, 8** | 18.0, 50, 27 |
| Parquet, with the best of four encodings for each column (`python -m bench.matrix`) | 4.38 | 4.78 | 1.20 | **17.4** |

Byte planes push every byte through zstd, though most are the random low bits of addresses. Both native codecs store those bits raw, and give zstd
only the symbols that say how many there are. zstd serves as a Huffman coder, with its match finder turned down as far as it goes.

The second codec lost for three reasons:

- It wrote three bit fields for each cell. The difference of the whole 64-bit key says the same in one, since its length shows whether the row changed.
- Its decoder had to keep the table of recent columns too. A distance back to an earlier cell needs no table there.
- A table slot always costs 10 bits, so a flood took twice Parquet's space. A distance of 0 costs none.

## What didn't work at first

| Try | Result |
| --- | --- |
| The tagged codec as one loop | Smaller, but still 13 ns to encode: about 85 instructions a cell, in one long chain. Three passes over 256 cells let the compiler vectorize the middle one. |
| A byte for each count | zstd's match finder took three to four times as long, on the runs of 1. Two 4-bit widths to a byte halve that input. |
| Moving every IPv6 value in two steps, to save a branch that can't be predicted | No gain that the noise didn't hide |

The loops are compiled for three levels of x86-64, and the loader picks one, so the module needs no `-march=native`. The figures above are with AVX-512.

## Pure IPv6 is 3 to 4% larger than Parquet

Parquet's pages look much further back than a block can, and zstd sees the zero bytes inside an address. Two changes were measured:

| Change | Bytes a cell |
| --- | --- |
| The second half of an address reuses the first half's distance | 0.08 fewer |
| A Huffman table for each of the four words' tags | 0.59 fewer |

Together they would only draw level, with five zstd frames a block where there are now two. We kept the simpler format, since IPv4 is 14 to 23% smaller than
Parquet on the skewed shapes, and most cells are IPv4.

## Hostile bytes

A checksum stops accidents, not a peer that is wrong. So the reader was fuzzed with the checksums and the index made to match the damage. In 30
CPU-minutes under AddressSanitizer and UBSan, 374,897 tiles gave no finding: 291,135 were refused, 83,756 read as valid matrices, and 6 overflowed a count and said so.

The reader's loops were later rewritten, as below, and fuzzed for 4 more CPU-minutes in their final form: 74,898 tiles, and no finding.

## A second look at the loops

Nanoseconds a cell for the native loops alone, before and after, alternated in one process. The bytes are the same.

| Change | Plain | Flood | IPv6 |
| --- | --- | --- | --- |
| Packing: strip leading ones, and pair the counts, in passes that vectorize. Wide keys share the vector pass. | 7.4, 7.2 | 6.2, 6.1 | 57, 52 |
| Unpacking: masks from the tags' table, and no branch on a wide key's long values | 6.2, 5.7 | 5.1, 4.6 | 30, 27 |

We expected twice the gain. What remains is one hash lookup and one bit field for each word, which don't vectorize. zstd's match finder is still a tenth of encoding.
A negative level would skip it, but also turns off the Huffman coding that we use zstd for.
