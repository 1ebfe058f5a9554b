# Exports at 20 million cells a second

The target leaves 50 ns of wall time for a cell. Reading and decoding tiles takes about 10 ns of it. The rest is text and compression.

All figures here are from a machine of 32 cores at a load of 40 to 90, so CPU times mean more than wall times.
`python experiments/export_writers.py STORE DAY` runs the options. Each range covers two runs, on 2.6 million IPv4 cells of a generated day.

## Text

| Way to make CSV | CPU ns a cell |
| --- | --- |
| `ipaddress` and f-strings | 2,500 to 3,000 |
| Tables of 65,536 half-addresses, padding dropped by a NumPy mask | 76 to 86 |
| The same tables, padding dropped by a native loop (chosen) | 42 to 54 |
| The chosen way's Arrow columns, through PyArrow's CSV writer | 52 to 59 |

PyArrow's writer is nearly as fast, but a small export would pay for importing it. The mask came first. A profile of a Parquet export
put 32% of its threads' samples in the mask and in counting each value's length, which the 6-line native loop does in one pass.
`bytes.translate` was a little faster than the mask (20 ns against 26 for an address), but holds the interpreter's lock.

## Parquet

Addresses are strings, as in CSV, since that is what people join against and it holds all three families in one column.

| Way | Wall ns a cell | CPU ns | Bytes a cell |
| --- | --- | --- | --- |
| One `ParquetWriter`, uncompressed | 20 to 24 | 20 to 23 | 33.0 |
| One writer, Snappy | 62 to 66 | 62 to 64 | 9.9 |
| One writer, zstd | 100 to 111 | 96 to 111 | 6.4 |
| One writer, zstd, delta-coded lengths | 116 to 128 | 115 to 128 | 6.3 |
| Row groups on 8 threads, joined, Snappy (chosen) | 30 to 55 | 91 to 180 | 9.9 |

One writer meets the target only uncompressed, and a full day would then be 66 GB where it is now 20. PyArrow's writer has no option for threads, so
each row group is written as its own file in memory, and we join them by shifting the offsets in their footers. That costs 60 lines of Thrift, the
price of this choice. DuckDB and PyArrow both read the result in the tests. Row groups are cut at fixed sizes, so the bytes don't depend on the store's
tiles: an export from 6 nodes, one killed and one paused a second in, had the same SHA-256 as an undisturbed one.

zstd came first, for its smaller files. Snappy takes little more than half the CPU, and speed was the target.

## What didn't help

The main thread both decodes and writes, which looked like the limit. Moving the writes to a thread of their own cut its CPU by a third, but
190 million cells took 7.0 and 6.9 s against 8.7 and 6.8 s, and CSV took 14.0 s against 13.0. That is within the noise, so it was left out. It is worth trying again on an idle machine.

## Measured again: the miss was the machine's load

The recorded 18.8 million cells a second came from a machine at a load of 40 to 90. At a load of about 10, the same code (`f3d784a`) is well above the target, so the export was not changed.
`python bench/exports.py STORE DAY --cases parquet --repeats 1`, 8 cores, alternately, in million cells a second:

| Store | `f3d784a` | With the faster decoding |
| --- | --- | --- |
| The folder of `bench.queries`: 204 million cells, all IPv4 | 44.4, 34.7, 36.1 | 39.9, 34.1, 39.6 |
| The same day on 16 local nodes | 34.1, 33.3 | 33.3, 32.9 |
| A generated day of 21 million cells, with IPv6. It takes 1.1 s, start-up included | 18.8, 17.6, 19.0 | 18.9, 19.4, 16.9 |

We expected the faster decoding to show, and it doesn't. In a profile the main thread spends 48% of its time decoding and batching, 29% writing and 13% in the last fsync and rename.
Decoding on a thread of its own took 6.3, 4.6 and 4.5 s against 7.4, 4.9 and 4.3 s, under a falling load. That is within the noise again, so it stays out.
The folder of 190 million cells was not made again, so that very figure was not repeated.
