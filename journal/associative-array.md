# An associative array that streams

The problem: `day - day.T`, or `day.logical().sum(axis=0)`, must work on 2 billion cells from a laptop. At 16 bytes a cell the
day is 32 GB before any operator runs.

| Option | Why not, or why |
| --- | --- |
| Load the selection into python-graphblas, and wrap that | The least code. But every operation on a whole day is "too large", 128-bit keys need a dictionary of indexes, and its integers wrap silently. It stays, for `@` alone |
| Push each operator to the nodes | Needs an expression language on the wire. Sums and counts of stored cells, which are most of the use, run there already |
| Lazy terms that stream in key order (chosen) | Both orientations are stored, so a transpose is free, and every cell-by-cell operator is a merge of two sorted streams |

A selection is pushed through every operator to the stored views, the product too: `(A @ B)[r, c]` is `A[r, :] @ B[:, c]`.
The product loads its lighter side first, and selects the other by the keys it found. So "whom did the hosts that reached this
subnet talk to" reads a few rows, though one operand is the whole day.

Single runs on a generated day of 20.8 million cells, in a folder, on a loaded machine:

| Expression | Seconds |
| --- | --- |
| `(day - day.T).nnz`, 41.6 million cells | 2.0 |
| `day.logical().sum(axis=0).largest(2)` | 0.6 |
| `(hits.T @ day).nnz`, where `hits` has 81,003 cells | 0.4 |
| Refusing `day.to_pandas()`, `day @ day` and `scan.T @ scan` at `max_cells=10**7` | 0.0, 0.3, 2.0 |

## What is taken from D4M

Keys in brackets, ranges with both ends, `*` cell by cell and `@` as the product, `logical()`, and comparisons with a number as
filters. Not taken: integers as positions, floating-point values, and `min` for duplicates. Each gives a wrong count quietly.

## Wrong guesses

- `A < B` first kept A's values, like `A < 5`. The test against dictionaries failed on 2 seeds of 12. `Day` is a subclass of
  `Assoc`, so Python evaluates `assoc < day` as `day > assoc`, which kept the other side's values. A comparison of two arrays
  now gives ones, and so means the same both ways round.
- Signed sums first went through the stored matrices' row folding. That is a native loop over unsigned counts, and it rightly
  reports a negative value as an overflow. Signed values have their own sum.
- Leaving unaddressed packets out would have been simpler, but then `day.sum()` is not the manifest's total, and `to_pandas()`
  drops packets without a word.

## Limits

Overflow is ruled out by doing each operation in floating point first, and refusing at 2^62. That doubles the arithmetic, and
`@` multiplies twice. Nothing is cached, so an expression that is used twice is read twice.

## What users' programs showed

- **Unaddressed packets as cells were a mistake.** They made a host of `unaddressed`, and a link in `A & A.T`. Leaving them out altogether would break
  `day.sum()`. So they still travel in the stream, but only sums and multiples keep them, and only `sum()`, `unaddressed` and tables show them.
  The price is that iterating over a day no longer adds up to `day.sum()`.
- **The product narrowed a rolled-up key to its first address**, and lost the rest of the prefix. The random test had never drawn a roll-up inside an expression.
  Each term now knows the prefix lengths of its rows and columns, and the test draws them at every level.
- **A tree of operators overflowed the stack** at a few hundred terms. Rebalancing helps only operators that associate, so cell-by-cell arithmetic is a flat program
  over one merge of all its operands. A sum of different days of one store becomes one view, which the nodes add.
- **A vector as an index went through text.** Its keys now become ranges directly: 770,405 keys took 14.0 s, and now take 0.7 s.
- **Division brought floating point in** after all. Nothing else turns an integer into a float, so counts stay exact.
