# Exports to formats that hold less than we do

## IPv6 and unaddressed cells in Matrix Market and GraphBLAS

Both index by integer, and the Graph Challenge's tools expect 2^32 by 2^32.

| Option | Verdict |
| --- | --- |
| Drop them, with a warning | A loss |
| Refuse unless IPv4 alone is selected | Safe, but every real day has ARP, so the plain command would never work. Kept for standard output |
| Number them from 2^32 up, with a legend | The shape would differ from day to day, and two days could not be added |
| A CSV file beside the matrix (chosen) | Nothing is lost, and the matrix is what its readers expect |

Two renames are not one atomic step. The CSV file goes first, so a new matrix is never there without it. A crash between the
two can leave a new CSV file beside an older matrix.

## Writing `.grb` without GraphBLAS

`GxB_Matrix_serialize` needs the matrix in memory: 32 GB for a full day. The blob is a 160-byte header and four arrays in zstd blocks, so we
spool the arrays to temporary files and write it ourselves. That also spares an export the `algebra` extra. The trap is that the blob
doesn't record its blocks' uncompressed sizes. The reader derives them by a division in floating point, so we use a power of
two of blocks, for which that is exact. The tests read the result with SuiteSparse:GraphBLAS 9.4.5.

The type is always UINT64. In UINT32, python-graphblas adds 4e9 and 4e9 to 3,705,032,704, and the busy server's column passes 2^32
even when no cell does.

## D4M

Its ranges compare strings, so `9.0.0.1` would sort after `10.0.0.1`. Addresses are padded with zeros. Reading the file with D4M.py
(at 2e4efba) showed that `readcsv(triples=True, convert_values=True)` leaves values as text, and `sum()` then counts the cells:
5, where the packets were 2^33 + 16. docs/exports.md gives the call that works. D4M.py is not on PyPI, so that test runs only
where a clone is on the path.

## Anonymising

Crypto-PAn keeps prefixes but not order, so cells written in their old order would show each source's true rank, and a rank narrows
an address down. The output is sorted again: runs of 4 million cells go to a temporary file as tiles, and are merged by key
range, at cuts sampled from the runs. That reuses the tile format and the addition, and holds no real address on disk.

The cipher is not the cost: AES-ECB does 417 million blocks a second on one core here. Moving bytes in and out of its blocks is.
The first version used batches of 32,768 addresses so that they would stay in cache. On one thread that took 340 ns a cell, but the whole export on eight took
2,039 ns of CPU a cell, since each NumPy call was so short that the threads mostly handed the interpreter's lock around. Four times larger batches,
fewer calls and a table for the first 16 bits brought it to 819 ns. Parquet changed from zstd to Snappy between the two runs, which accounts for about 80 ns.
