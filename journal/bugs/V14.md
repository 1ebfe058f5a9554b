# V14: One pasted row of a table loses its mask or its range

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: The console reads pasted text with the same reader as a file. This is what is left of V9.
- How it shows: `10.0.0.0,255.255.255.128` with its line break, pasted into Sources, selects 1 address and shows no mistake. In a file, or pasted with a second row, it selects 128. Typed after `--src`, it selects 1 too.
- Cause: `analysis/lists/reader.py`, `entries`, uses `Table` only if there is a line break inside the stripped text. Otherwise it cuts at commas first, and takes the mask for a host. `10.0.0.0,10.0.0.255` goes the same way.
- Suggested fix: Read text that ends in a line break as a table. In a typed set, refuse a sure mask that stands alone.
- Script: `tests/finds/readers/v14_one_pasted_row_loses_its_mask.py`.
