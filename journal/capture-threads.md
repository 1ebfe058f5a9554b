# Decompression, and one capture on several cores

The targets: one gzip or zstd stream within 1.2 times its decompression alone, and one uncompressed or many-framed file on all cores.
The first is met. The second is missed: on 80 million packets, eight cores count many frames 4.5 times as fast as one, and an uncompressed file 3.0 times. Many files on many cores,
the usual case, need none of this. [Taking turns](#taking-turns) has the latest design and its limits.

Figures are ns a packet on data from `bench/plain_captures.py`, on a 32-core AMD EPYC virtual machine. It was idle for the last two sections, except where they say otherwise. For the others it had 10 to 50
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

Reading twice was kept for a time: it won on a disk's files, needs 8 MiB where handing over needs 88, and can't be killed by a file that shrinks, as a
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

## Taking turns

The digest and the walk must see the bytes in order, but nothing says that one thread must run them. So the state can move in place of the bytes: each of a few threads
reads a chunk, waits for its turn at the digest, and then for its turn at the walk. Nothing is guessed, so every input gives the same digest, windows, leaves and refusal.
A prototype on fixed-size records, with 4 MB chunks and no leaves:

| Way | ns a packet |
| --- | ---: |
| Three threads read, and hand chunks to a digest's thread and a walk's | 9.5 |
| **Four threads read, and take turns at both** | 4.7 |
| Six do, and take turns at the table of repeats too | 7.1 |
| Six take turns at the digest, and walk side by side, as if they had guessed where records start | 5.5 |

The last row settles guessing: the walk's turn is not the limit for plain records. The walk had asked for its chunks, and it now is fed them, so that any thread can go on with it.
On 40,000 mutated captures the old and new code gave the same leaves, or the same refusal word for word.

Old against new on eight threads, alternated, each run in a fresh process. Median (worst) of five:

| | 20 million packets: before | After | 80 million: before | After |
| --- | ---: | ---: | ---: | ---: |
| Uncompressed | 20.2 (21.1) | 14.6 (15.2) | 15.4 (17.1) | 12.6 (13.0) |
| zstd frames of 4 MiB | 35.9 (36.4) | 33.1 (35.4) | 28.4 (28.6) | 27.4 (27.7) |

Over one thread, `python -m bench.one_capture DIR` gave 2.0 and 3.8 times, and with `--packets 8e7` 3.0 and 4.5. Before, it gave 1.8 to 1.9 and 3.6 to 3.9 at the smaller size, on other machines
of the same kind. They differ by more than the gain, so only the alternated table shows it. Other shapes on eight threads, on the busy machine, with four threads taking turns:

| ns a packet | IPv6 | A flood | Mixed lengths and tags | Whole packets |
| --- | ---: | ---: | ---: | ---: |
| One thread | 50 | 50 | 32 | 90 |
| Eight, before | 31 | 30 | 29 | 98 |
| Eight, after | 19 | 15 | 16 | 67 |
| Peak MiB, before and after | 346, 427 | 344, 563 | 121, 190 | 52, 114 |

| Attempt | Result |
| --- | --- |
| New key buffers for each window, in place of a copy during the walk's turn | Kept for several threads: 1.5 ns less, on the busy machine |
| One native call to search for a member's start. NumPy's many small ones took 4 ns and waited 10 more for the GIL | Kept. That thread fell from 16 ns to 4, but the whole gained little, since the walk's turn was close behind |
| Chunks of 2, 4 and 8 MiB, with three threads | 22, 15 and 17 ns when the host's memory was busy; 17, 12 and 10 on the busy machine. 8 is kept |
| Two, three and four threads, with 8 MiB | 18, 17 and 17 ns in that first series. In another, three took 10.3 with 45 of CPU, and four 11.7 with 54. Three are kept |
| A window's first and last second without NumPy, which gives up the GIL | No change beyond the noise |
| For frames: decoders at a lower priority, pieces of 16 MiB, more in flight, or `malloc` keeping 1 GB | No change beyond the noise |

The first version made one thread 1.4% slower, which only running both versions at once on one core showed. A further Python call for each chunk costs microseconds when zstd has just emptied the cache.
With that call gone, and one thread reusing its key buffers, they are level.

### The limit

The prototype's 4.7 was a wrong guess at the whole. With leaves being made alongside, every step slows down, as it would if the chunks pushed its data out of the shared cache. CPU ns a packet, for 80 million:

| | Reading | Digest | Walk | Table of repeats | Leaves |
| --- | ---: | ---: | ---: | ---: | ---: |
| One thread, in cache (the prototype) | 6.2 | 1.9 | 2.9 | 4.5 | Not timed |
| Eight threads | 8.4 | 5.2 | 6.0 | 6.6 | 15.7 |

Three steps that must go in order each take 5 to 7 ns, and a turn takes 1 to 2 more to reach a sleeping thread. Smaller chunks would stay in a core's own cache, but pay that more often.
The last leaf adds about 40 ms, whatever the file's size. Many frames are bound by their CPU time on eight cores, 160 to 190 ns against 125 on one, and by those turns on sixteen, where they took 21 to 25 ns.

Going further needs all three steps split at once. XXH3 allows it, since only a sixteenth of its work chains, but that means our own copy of the hash. The table of repeats doesn't:
what it passes on decides where a leaf ends. And chunks small enough for a core's cache would need the whole loop in C. At 10 ns the file is read at 8 GB/s, so none of it was built.
