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

## Pure IPv6 was 3 to 4% larger than Parquet

Parquet's pages look much further back than a block can, and zstd sees the zero bytes inside an address. Two changes were measured:

| Change | Bytes a cell |
| --- | --- |
| The second half of an address reuses the first half's distance | 0.08 fewer |
| A Huffman table for each of the four words' tags | 0.59 fewer |

Together they would only draw level, with five zstd frames a block where there are now two. We kept the simpler format, since IPv4 is 14 to 23% smaller than
Parquet on the skewed shapes, and most cells are IPv4.

We had blamed the format, but the writer was forgetting. A block has 32,768 words, and the table that finds repeats had 8,192 slots. Bytes a cell, on 1.2 million cells:

| Change | Bytes |
| --- | --- |
| 8,192 slots | 18.17 |
| 32,768 | 17.68 |
| 65,536 | 17.57 |
| And 1,024 slots in zstd's match finder, in place of 64 | 17.45 |

On the whole sample that gives 17.31 by source and 17.42 by destination, against Parquet's 17.42 and 17.45. The margin is under 1%, so other IPv6 traffic may come out larger.
The last change costs IPv6 about 3 ns a cell, and IPv4 nothing that we could measure.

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

## Vector twins

The bit fields do vectorize, by hand. Fields don't overlap, so each output word is the difference of two running sums of shifted values. Eight fields lie within one 64-byte load,
so a running sum of their widths and two permutations extract them. What stays in order is the hash lookup when packing, and five or six instructions for each word when unpacking.

| Way | Result |
| --- | --- |
| The format written once, as short passes for the compiler to vectorize, around vector reading and writing of fields | Packing 4.6 to 2.8 ns, unpacking 3.7 to 2.3. But without AVX-512 a whole task was no faster than before, and decoding was slower. |
| Tidying those passes | Three harmless edits each stopped GCC 12 from vectorizing a loop, and made decoding up to two thirds slower. Nothing but a timing showed it. |
| **The plain loops as they were, and twins in intrinsics** | As fast as the passes for IPv4, and a fifth faster for IPv6. |

We chose twins, although the format's rules then stand in more than one place. A twin only takes what it can off the front of the plain loop's work, so ends, large counts
and every refusal are the plain loop's. Tests require the same bytes and the same refusals from all three, since holders with different processors must make identical tiles.

AVX2 has twins for packing keys, packing counts and unpacking counts. With AVX-512 compiled out, a close went from 23.2 ns a cell to 19.8 by the single call, and to 16.4 with them. For IPv6 it was 82, 78 and 65.
A twin for unpacking keys would save about 11 of that loop's 34 instructions, by our count, and wasn't built. Without any twin, as on ARM, IPv6's larger table costs more than the single call saves
in a sum of 32 inputs: 86 ns against 70.

The final loops were fuzzed for 7 CPU-minutes under AddressSanitizer and UBSan, a third on each kind: 183,030 tiles, and no finding. An earlier run found signed overflow in the vector sums,
which wrap on purpose. They are unsigned now.
