# Handing a decoder over from piece to piece

Decompression has since [left the chain](recipes.md), and the made-up blocks below are kept in `tests/support/capture/made_up_blocks`.

A tap cuts its file at any bytes and parses nothing. Each piece is decoded on another machine, which needs the state that the
decoder before it ended in. Hand-overs are serial, so their time and their bytes are both part of a close.

All times here are CPU time on a busy machine. The captures are generated ones, which zstd shrinks 1.7 times.

## What a hand-over costs

`python bench/handover.py FILE --piece-mib 2`, median (worst) of five, beyond one pass:

| File | Window | Each hand-over | Carry |
| --- | --- | --- | --- |
| gzip -6 | 32 KiB | 0.4 ms (1.6) | 21 kB |
| zstd -1 | 512 KiB | 3.1 ms (3.3) | 446 kB |
| zstd -3, the default | 2 MiB | 9.8 ms (12.3) | 1,444 kB |
| zstd -19 | 8 MiB | 33 ms (35) | 4,687 kB |

We aimed at 2 ms, and only gzip meets that. At level 3, 6 ms are spent on packing and unpacking the window, and the rest on passing over it about six times.

## gzip

ISA-L's `inflate_state` is one flat structure. Python's binding can't export it, so we call the library's C functions, which also lets them write into a reused buffer.
One pass over 263 MB went from 0.78 and 0.86 s to 0.66 and 0.67. Stale bytes are cleared from the state and the rest is compressed, which leaves 21 of 87 kB.
A carry names ISA-L's version, and another version refuses it.

ISA-L's source shows that it builds smaller tables for a final block if little input is at hand, and a table decides how many literals of a cut stream come out.
So the decoder gets its input up to multiples of 128 KiB in the file, in one pass too, and a piece's input beyond the last multiple travels in the carry.

## zstd

The library's state holds pointers, so it is read and set through made-up blocks.

| State | Way | Why not otherwise |
| --- | --- | --- |
| The window | Made-up matches copy it out at the piece's end | Keeping it as the content passes would copy every byte, since the end of an arriving piece isn't known |
| Three repeat offsets | A fixed pattern covers the window, and each offset copies a part of it | Replaying the last block is wrong when that block uses only repeat offsets, as in a flood |
| The Huffman table | The literals that last defined it, in a block with no sequences | |
| Three sequence tables | Their descriptions are written into the next real block that has sequences | Setting the offsets overwrites the tables, and using the tables overwrites the offsets. Waiting for a block with tables of its own has no bound |
| The checksum | Our own XXH64 loop | The `xxhash` binding can't export its state |

The pattern pushes the window back, so the decoder is told of a window twice as large. A frame that lies wholly in the last piece is left to the library.

Packing the window trades CPU for bytes. The last column is calculated, for the 76 MB/s at which a tap's file crosses our test network:

| A window of 2,097 kB | kB | Pack | Unpack | With sending |
| --- | --- | --- | --- | --- |
| As it is | 2,097 | | | 27.6 ms |
| zstd level 1 | 1,231 | 8.4 ms | 2.7 ms | 27.2 ms |
| Level -1 | 1,268 | 6.6 ms | 1.7 ms | 25.0 ms |
| **Level -3** | 1,353 | 4.5 ms | 1.4 ms | 23.7 ms |
| Level -7 | 1,542 | 3.6 ms | 1.0 ms | 24.9 ms |
| Level -20 | 1,679 | 2.1 ms | 0.6 ms | 24.7 ms |
| lz4 | 1,440 | 5.3 ms | 1.0 ms | 25.2 ms |

Above about 125 MB/s, not packing would be quicker. Packing also saves a third of the disk that stored carries take.
Sending only the bytes that the next piece refers to would need a round trip and a parser of sequences, and we didn't try it.

## What was wrong at first

Beside the tests, we ran random files from the `zstd` command at levels 1 to 19, with small and long windows, with and without checksums, and gzip at every level.
All 41,815 hand-overs of sound files equalled one pass, and so did 1,329 files that were cut short.

We also flipped one bit in each of many files. At first 2 of 899 frames with no checksum passed in pieces, though one pass refused them. One way to that is a damaged match
that reaches the made-up content before the frame's start. So a frame that is cut in its first window is now carried as its own blocks, and decoded again.

After that, 3,296 damaged files with a checksum had the outcome of one pass, and so had 2,018 of 2,019 without. One more was sent back to be counted whole.
The odd one had a window of 1 KiB. The library tests matches and blocks against the sizes that it was told, and ours are larger.
So **a damaged frame with no checksum can, rarely, pass in pieces where one pass refuses it.** Closing that took [our own reader of sequences](bugs/P10.md).

## One large gzip file on many cores

rapidgzip decodes one stream in parallel, by guessing where blocks start. `python -m experiments.rapid_gzip FILE` repeats the comparison of times.
For 9 million packets in 448 MB, three alternated runs while the machine's load rose from about 25 to 50 on 32 cores:

| Threads | ISA-L, wall seconds | rapidgzip 0.16.2 | CPU seconds | Peak MiB |
| --- | --- | --- | --- | --- |
| 4 | 2.80, 2.93, 4.48 | 1.99, 4.69, 4.62 | 4.1 against 7.5 | 127 against 514 |
| 8 | 2.84, 3.10, 4.23 | 1.87, 2.80, 3.01 | 4.2 against 8.7 | 137 against 619 |
| 16 | 3.06, 3.32, 3.73 | 1.60, 4.77, 3.53 | 4.1 against 8.8 | 143 against 834 |

With cores to spare it is 1.4 to 1.9 times as fast, and without them it can be slower. It takes twice the CPU and four to six times the memory.
It also read a truncated stream to its end with no error, so we would lose `cut_short`. We kept ISA-L. An idle machine wasn't measured.
