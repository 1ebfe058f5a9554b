# Decompression, and one capture on several cores

The targets: one gzip or zstd stream within 1.2 times its decompression alone, and one uncompressed or many-framed file on all cores.
The first is met. The second is missed: eight cores count many frames 3.6 times as fast as one, and an uncompressed file 1.9 times. Many files on many cores,
the usual case, need none of this.

Figures are ns a packet on data from `bench/plain_captures.py`, on a 32-core AMD EPYC virtual machine. It was idle for the last section. For the others it had 10 to 50
other runnable threads, which hurts several threads more than one.

## One core

Chunks are 512 KiB in one reused buffer, so the digest and the walk find them in cache. Following zstd's block headers in Python, which
is how a cut is noticed, costs nothing measurable: 71 to 73 ns against 71 to 72 for the library's bare reader. gzip goes through ISA-L.
All but zstd share one loop, since their decoders have the same interface.

## The first version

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
threads that each hashed 2 GB in 512 KiB calls took 1,041 ms, and in 8 MiB calls 112. The limit then was the thread that reads and cuts.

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

## On an idle machine

The busy machine had hidden every difference between the choices. These are 20 million packets on 8 cores, and the range over three runs. For frames and uncompressed, a run is the best of three.

| One zstd stream (decompression alone: 92 to 104) | Wall |
| --- | ---: |
| The decompressing thread reads for itself, 256 KiB at a time | 109 to 159 |
| The same with 4 MiB | 107 to 131 |
| **Another thread reads ahead for it** | 104 to 109 |

Each read makes it take the GIL back twice. A larger file also matters: the last leaf is a tenth of the time for 5 million packets.

| zstd frames of 4 MiB (one thread: 122 to 134) | Wall | CPU |
| --- | ---: | ---: |
| Pieces of 4 MiB | 37 | 183 to 193 |
| The same, and `malloc` may keep 1 GB | 36 to 38 | 183 to 188 |
| That, with four more pieces in flight than threads | 33 to 36 | 184 to 188 |
| That allowance, and pieces of 8 MiB | 29 to 31 | 165 to 175 |
| That, with three more in flight | 27 to 30 | 163 to 168 |

The last is kept, without the allowance. It keeps between five and six of the eight cores busy, but they do a third more work than one thread does. Content that one thread would walk in its own cache is written to
memory, and fetched from there twice. So even eight fully busy cores would give about 6 times.

| Uncompressed (one thread: 29 to 30) | Wall |
| --- | ---: |
| One thread reads, walks and counts repeats | 20 to 21 |
| **The walk has a thread of its own** | 16 to 18 |
| The same with chunks of 1, 2, 8 and 16 MiB, not 4 | 19 to 21, 16 to 17, 15 to 21, 18 to 24 |
| Three threads read, and hand chunks to the digest and the walk | 15 to 19 |

Of one thread's 25 ns in a profile, reading is 7, the walk 2.5, the digest 1.4, the table of repeats 3.8, and the interpreter 3.5. The leaves, which are the part that spreads, are about 7.
The thread that reads and walks is the limit, with the last leaf after it. Walkers that guess where records start would leave the digest's thread, which needs 7 to read and hash: at best about
4 times, on any number of cores. At 17 ns the file is already read at 4.8 GB/s, so they were not built.
