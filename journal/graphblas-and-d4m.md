# What we take from GraphBLAS and D4M

Both already solve this problem's algebra, and the Graph Challenge's reference builds its traffic matrices with
SuiteSparse:GraphBLAS. The question was whether to run on one of them, or only to learn from them. We learn from them,
test against GraphBLAS, and export to both.

## Taken

| From | Idea | Here |
| --- | --- | --- |
| GraphBLAS | Hypersparse storage: cost follows occupied cells, never the 2^32 or 2^128 possible rows | Sorted keys in memory. On disk, a row is stored once and an empty row not at all. |
| GraphBLAS | Building is a sort and an explicit rule for duplicates, and sorted input skips the sort | `count_keys` always adds. Everything after it stays sorted. |
| GraphBLAS | Addition is associative, so small matrices can be summed in any tree | Windows, leaves, partial sums and tiles all go through one `add` |
| Graph Challenge | Fixed windows of packets, 64 to a group, and nine quantities | Windows, leaves, and `Summary.quantities` |
| D4M | Keys are the things themselves, not positions | A key is the two addresses, so tiles from any machine add without a shared dictionary |
| D4M | Keep a table and its transpose | Both orientations, as sections of one key space, so one planner cuts and checks both |
| D4M | Keep degrees beside the table, to be read before a large row | Each tile's summary |

## Left

| What | Why |
| --- | --- |
| GraphBLAS as the engine | Its indexes have 60 bits, so an IPv6 address needs a dictionary shared by every machine. Its addition takes two whole matrices in memory, and ours streams a key range. Its serialised form can't be read in part. It is also slower here: see [build-speed.md](build-speed.md). |
| Counts that wrap | The reference uses 32 bits, and the busy server's column passes 2^32 in a day. Ours have 64, and an overflow raises. |
| Dropping the last partial window, IPv6 and non-IP frames | Then no total can be checked against anything. Every packet has a cell here. |
| D4M's summing combiner | It adds in place, so a retried batch counts twice. Our tasks are pure functions of immutable inputs. |
| D4M's string keys | `10.0.0.1` sorts before `9.0.0.1`. Big-endian bytes make every prefix one key range. |
| D4M's degree table | A second table has to be kept consistent with the first. A summary is made from its tile, in the same pass. |

## Summaries and rows that span tiles

A scanner's row covers hundreds of tiles, and its piece in each may be too small for that tile's top list. Keeping longer lists
only makes a wrong answer rarer. But only a range's first and last rows can be incomplete, so a summary holds those two apart, and
ranks a row once both its neighbours are known. That is exact and associative. `tests/matrix/test_summary.py` cuts at random and merges
in random trees.

The histogram has power-of-two bins. Exact degrees would grow with the matrix, and a round merges thousands of summaries.

## GraphBLAS as the oracle

`tests/matrix/test_against_graphblas.py` compares sums, transposes and the nine quantities with python-graphblas. It numbers the
addresses first, which lets the same test cover IPv6.
