# Decompression, and one capture on several cores

The targets: one gzip or zstd stream within 1.2 times its decompression alone, and one uncompressed or many-framed file on all cores.
gzip comes to 1.16 to 1.23, and the others are missed. Many files on many cores, the usual case, need none of this.

Figures are ns a packet on data from `bench/plain_captures.py`. They come from a shared 32-core AMD EPYC virtual machine that had 10 to 50
other runnable threads throughout, which hurts several threads more than one. No quiet run was possible.

## One core

Chunks are 512 KiB in one reused buffer, so the digest and the walk find them in cache. Following zstd's block headers in Python, which
is how a cut is noticed, costs nothing measurable: 71 to 73 ns against 71 to 72 for the library's bare reader. gzip goes through ISA-L.
All but zstd share one loop, since their decoders have the same interface.

## Where it stands

Wall time, median of five, run in turn:

| File | Read and decompress | Count on 1 thread | On 8 |
| --- | ---: | ---: | ---: |
| One zstd stream, 5 million packets | 70 | 94 | 107 |
| One gzip stream, 5 million | 163 | 182 | 201 |
| `pzstd`, 20 million | 100 | 107 | 38 |
| Uncompressed, 20 million, cached from disk | not timed | 26 | 19 |

## One stream

One thread decompresses, a second digests, the caller walks, and a pool sorts and encodes. In another run, zstd took 100 against 72 for
decompression alone, and gzip 197 against 170. Of zstd's extra 28, the last leaf is 14: it can't start before the last byte, and it
shrinks with the file's size. The decompressing thread itself used 84 of CPU time. Chunks of 1, 2 and 4 MiB, queues of 3 to 8, and reads of
256 KiB to 2 MiB all gave 100 to 106. So on this machine, at this size, the extra threads gained nothing over one.

## Many members

Only zstd says where a member ends without decoding it. One method serves all five codecs: cut the input where a member's magic appears,
decode the pieces at once, and accept a piece only if it decodes to exactly its own end. A false cut fails, and one core takes over for 32 MiB.

| Attempt, 4 MiB zstd frames, 8 threads (one thread: about 100) | Wall | The reading thread's CPU |
| --- | ---: | ---: |
| Decoders are fed a block at a time, and copy into a fresh 96 MiB buffer | 198 | not timed |
| A whole piece in one call, straight into its buffer | 88 | 27 |
| Buffers small enough for `malloc` to reuse | 68 | 28 |
| Search for the magic with NumPy, not a regular expression | 70 | 37 |
| Pieces are lists of reads, never joined | 54 to 90 | 18 to 23 |

The first was slower than one thread. Each 128 KiB block took the GIL back, and with eight threads a handover cost about 30 µs: eight
threads that each hashed 2 GB in 512 KiB calls took 1,041 ms, and in 8 MiB calls 112. The limit now is the thread that reads and cuts.

## Uncompressed

A capture's identity is one XXH3 digest of all its bytes in order, and each record's length leads to the next. Both are serial, and both
must see every byte. In cache they take 1.4 and 2.5 ns. But bytes that another core has just read come from memory, and then they took 8
and 9, and the reading itself 25 instead of 7.

`python experiments/capture_reading.py FILE`, 20 million packets, 8 threads:

| Way | Cached from disk | In tmpfs |
| --- | ---: | ---: |
| One thread | 26 | 44 |
| Four readers hand 8 MiB chunks to the digest, and it to the walk | 19 | 18 |
| The file is mapped, and the pool faults it in | 19 | 37 |
| The digest and the walk each read it into a buffer of their own | 17 | 31 |

Reading twice is kept: it won on a disk's files, needs 8 MiB where handing over needs 88, and can't be killed by a file that shrinks, as a
mapping can. It is about 1.5 times one thread, far from all cores. Going further needs a digest made of independent blocks, and walkers
that guess where records start. The first changes every stored identity, and neither was built.

## A wrong guess that lasted

For a long time the stages' costs seemed to add up instead of overlapping: reading 5, with the digest 12, with the walk 17. Memory bandwidth
got the blame, and it is part of the cause. But the queue between threads also handed over every finished chunk before it asked for more,
so a producer sat idle while its consumer worked. The many-member attempts above were timed with that fault, and the other tables without.
