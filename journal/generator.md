# A generator that is fast, calibrated, and checkable at 60 billion packets

A thousand one-core machines each make 60 million packets before a full-size run can start, and the
2-billion-cell answer has to be checked by something other than our own manifest. No machine can hold that
answer, and each can hand back only a few kilobytes.

## What the truth can be

| Wanted | Options | Chosen |
| --- | --- | --- |
| Every cell is right | Store the cells (8 GB); draw them again from the seed; a checksum that is linear in the counts | The checksum at any size, and drawing again up to about a billion packets |
| Top fan-out and fan-in | Merge sets of 500 million addresses; a sketch, which isn't exact; make them known by construction | By construction |
| A row and a column | Hosts picked by a hash of the address; hosts picked by rank | By rank. Degrees are heavy-tailed, so a hash could pick a row of millions of cells. |

Distinct counts don't add across machines, which is why the planted hosts' peers are numbered. Scan packet number *i* goes to
address *P(i)*, for a permutation *P*, so the fan-out is the number of scan packets. Each of the server's clients gets one numbered packet,
and its other packets come from those same clients. *P* is a scrambling permutation and not `a·i + b`: sorted, an arithmetic
sequence has only three different gaps, and a quarter of the matrix would have compressed to almost nothing.

I considered making every cell known by construction, as the pairs of ranks with *s·d* ≤ *M*. That gives exact degrees for all hosts, but each
row is then a prefix of one list of destinations, which is far kinder to delta coding than traffic is. So ordinary links are hashed, and their cell count is not
known exactly in advance. The checksum and the tiles' strictly increasing keys cover that.

Only the first place in each top list is known exactly. The rest are covered by the checksum of the cells, not checked as lists, at full size.

## Calibration

The number of cells is an integral over the three power laws, which takes a millisecond, so the scanner can be sized to a quarter of any day.
My first slope for links, 1.135, predicted 1.73 billion cells; 1.125 gave 1.92, and 1.121 gives 2.00. To test the integral I drew every flow of the day
and counted one cell in 1,024 exactly (`experiments/generator_calibration.py`; 40 CPU-minutes at full size).

| Packets | Cells predicted | Cells, from the sample | Scanner's row | Next row | Server's column | Next column |
| --- | --- | --- | --- | --- | --- | --- |
| 500 million | 43.2 M | 44.2 M | 10.7 M (24.1%) | 0.10 M | 3.0 M | 0.09 M |
| 4 billion | 235 M | 243 M | 58.8 M (24.2%) | 0.50 M | 16.2 M | 0.41 M |
| 60 billion | 1,996 M | 2,069 M | 498 M (24.1%) | 3.3 M | 136 M | 2.7 M |

The published 500-million day has 44,384,421 cells. The integral is 3% low, probably because it takes IPv4 and IPv6 for one population.
Cells grow more slowly than packets, so a small cluster's share is harder for each packet: 89 cells for 1,000 packets at 500 million, and 34 at full size.
Keep that in mind when comparing cluster sizes. A five-minute file has 0.7 million IPv4 cells.

## Size and speed

The first records (66-byte headers, ports fixed by the link) took 41 bytes after zstd, because a burst repeats its addresses and ports. A port for each burst and
a few bytes of payload make it 48 with zstd and 51 with gzip, from 88.

| CPU ns a packet, on a shared machine | No compression | gzip (ISA-L) | zstd 1 |
| --- | --- | --- | --- |
| As first written, at 88 bytes | 302 | 469 | 508 |
| glibc keeps freed memory | 130 | 323 | 382 |

I expected scattering records of unequal size to be the cost. It was page faults: each batch's buffers went back to the kernel. Scattering is cheap once a record is one
NumPy item and the output is viewed with a stride of one byte. Drawing the flows is 30 ns, so the truth alone costs a tenth of the files.

What remains is zstd. Smaller hash tables and windows changed it by about as much as the noise (249 to 337 ns against 285), so the level stays the one that taps use.
A negative level would be faster, but it skips the entropy coder and would flatter our decompression.
One machine's share of a full day, 57 million packets, took 25 s of user time and 5 s of system time to write: 1.9 million packets a second with the disk, and
between 1.8 and 2.6 million without, depending on the machine's other work.
