# Taking decompression out of the chain of carries

A piece could not be decompressed until the piece before it had been. So a file's nodes took turns for 110 to 170 ns a packet, while its sender needs about 45, and an acknowledgement took 2.5 to 5 times its floor.
Undoing the entropy coding needs none of the earlier content. Each node now does that while it waits for its carry, which gives *recipes* of literals and matches. Only the copying, the checksum and the walk are left in the chain.

All figures are from one busy virtual machine (AMD EPYC, 32 cores, load 15 to 110), where equal runs differ by 10 to 30%. Nothing here ran on separate machines.

## Results

`python -m bench.handover`, CPU ns a packet, median of three in turn:

| File | In the chain: 0.6.0's way | Now | Now, before the carry | Largest carry, kB |
| --- | ---: | ---: | ---: | ---: |
| Generated, zstd -1 | 138 | 53 | 71 | 401 |
| The same at zstd -3, in a quieter minute | 108 | 42 | 50 | 1,392 |
| `plain_captures.py`, with no checksum | 120 | 37 | 59 | 380 |
| Generated, gzip -6 | 171 | 32 | 164 | 152 |

The least for this design is about 30: 10 to 14 for copying, 5 for zstd's checksum, and 13 for the walk with its identity.

`python -m bench.chain`, with six one-core nodes on loopback. Every run is given. The sender's start-up is in the acknowledgement, and not in the floor:

| File | 0.6.0, s | Now, s | 1.3 × floor + 0.3 s | Nodes' CPU s: 0.6.0 | Now |
| --- | --- | --- | --- | --- | --- |
| 250 MB of zstd | 1.23, 1.23 | 0.94, 0.81 | 0.70, 0.77 | 1.76, 1.88 | 1.63, 1.76 |
| 250 MB of gzip -6 | 1.59, 1.64 | 0.92, 0.93 | 0.70, 0.83 | 2.20, 2.26 | 2.24, 2.30 |
| 1.6 GB of zstd | 5.21 | 2.83 | 2.94 | 10.4 | 8.8 |
| The same packets in gzip -1 | 7.72 | 3.43 | 3.46 | 13.6 | 15.2 |

These include changes to the sender. This change's own share is the sum of a file's walks, which fell from 0.67 s to 0.34, 1.10 to 0.48, 4.2 to 1.9 and 7.1 to 2.5.
The small files miss the target. In a trace, their chain took 0.35 s, but began only 0.47 s after the command did, since the first eight pieces arrived together.

`python -m bench.build`, eight files with 40 million packets, median (worst) seconds of three. Only `build` is timed with its start-up, which is about 0.35 s:

| Cores | `build` | 0.6.0 | GraphBLAS | Polars | DuckDB | ClickHouse |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 6.1 (6.4) | 7.5 (8.1) | 6.4 (6.6) | 6.8 (7.7) | 7.7 (9.2) | 7.6 (8.0) |
| 1, in a busier series | 6.8 (10.1) | 7.2 (10.7) | 7.0 (13.0) | 5.9 (11.4) | | |
| 8 | 1.70 (1.80) | 1.82 (2.32) | 2.50 (2.59) | 1.30 (1.78) | 1.56 (1.60) | 1.93 (2.18) |

## How it works

**A piece guesses its first block.** For zstd, four headers in a row must make sense. For gzip, a block's three Huffman codes must be complete. So the sender still parses nothing.
A recipe is a pure function of its bytes and of the tables that it assumed. The decoder takes one only if it arrives exactly at its start with those tables, so a wrong guess can only waste time.
A block that repeats a table from before the guess waits for the carry. With blocks of 3 kB at level 7 that was a quarter of a piece.

**Recipes that wait share 128 MiB in a process.** The rest of a piece is decoded in step with the walk, as is all of a piece whose carry is already there.

**Our zstd decoder refuses nothing.** It *declines*, and libzstd then reads the file from its start. An upload is then counted whole, and a stored piece is read with the pieces before it.
The carry has the fields that it had, so stored ones are read as they are. `Reach` remains as 15 lines of C, for frames with no checksum that the library reads.

**For gzip, ISA-L stays in charge.** A trial on a copy of its state shows whether a block starts at the guessed bit. After the recipes, its state is set to their end.
So each piece yields exactly the bytes that it did before, which a rebuild of a stored capture needs.

## What each change gained

CPU ns a packet, old and new in turn:

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| One vector test for an inner length in the walk, when counting a quiet tap's file | 134 | 120 | Yes |
| Recent offsets by a vector shuffle, when making recipes of three files. GCC turned our conditional moves into branches | 81, 82, 87 | 74, 71, 70 | Yes |
| Reads of 2 MiB and chunks of 1 MiB, when counting two files. We had guessed that staying in a core's own cache mattered more than Python's calls | 138, 140 | 111, 130 | Yes |
| Spreading FSE states in one loop | 58, 57 | 56, 55 | Yes |
| Giving a finished block's four Huffman streams to the next block, in place of fixed pairs | 53 | 53 | No |
| Reading a state's fields from memory, in place of shifting one word | 53 | 57 | No |
| Picking sequences' values out with vectors, 256 at a time (`experiments/vector_sequences.patch`) | 45, 41 | 57, 53 | No |

When both steps run together, our decoder is only about as quick as libzstd. With blocks of 4 kB or frames of 1 kB it took 1.6 to 2 times as long.
So a frame that lies wholly in the last piece goes to the library if its first block is small or stored. For gzip, pieces cost about 15% more CPU than ISA-L alone.

## What was wrong at first

`tests/capture/fuzz_decoders.py` compares our decoders with libzstd, zlib and ISA-L, block by block and file by file. `tests.support.capture.made_up_blocks` compares them with the hand-over of 0.6.0.

- Nine of 12,000 files, all spoiled, had passed in 0.6.0's pieces though one pass refuses them, since those pieces' decoders had a larger window. Such a capture could not have been rebuilt. The library now gets a window of 32 MiB for a stored piece.
- When the library read a last piece again, the earlier pieces' content was skipped too, and bytes were lost. It took a few hundred files to show, so the short test missed it. It now has a test of its own.
- libzstd's verdict on a damaged frame depends on the buffer that earlier frames have left it. So its refusal counts only if it has read the file from the start.

After those fixes, 21,000 sound files, 85,000 spoiled ones and 1.3 million spoiled streams of blocks showed no difference, and nor did 40,000 files against 0.6.0's way.
Under AddressSanitizer and UndefinedBehaviorSanitizer, over 900 sound files, 3,700 spoiled ones and 55,000 streams showed no fault. Only GCC on x86-64 was tried.

## What is still serial

None of these was built, so the gains are projections:

- Copying with the checksum, and the walk, could be two chains with a carry each. That would nearly halve the chain, but a piece's content would wait in memory.
- A hop takes 4 ms on loopback, and at 76 MB/s a window of level 3 would take 18 more. A prepared piece knows which bytes of the window it needs, and could ask for only those.
- Of a gzip carry's 152 kB, 131 are input, since ISA-L gets a step only once 16 more bytes are at hand. Cutting pieces 16 bytes later would save them.
