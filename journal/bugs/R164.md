# R164: Headings with three words in a cell are taken for prose

- **Found by** an independent tester of the readers. It came with the fix of [R161](R161.md).
- **How it showed:** Under `# Name of site, Prefix length, Network` and an empty line or a rule, the row `office, 24, 10.0.0.0` selects one address for 256, with no note. `# Network, Number of addresses` directly above `10.0.0.0, 100` selects one too. Before that fix, or without the spaces after the commas, the first is read whole and the second is refused.
- **Cause:** `Text._with_marked_headings` in `analysis/lists/grid.py` calls a remark prose if any cell has three words, though other cells are known headings of lengths or sizes. The fallback in `_take_header` looks only at the line directly above, and without headings a number before the address is not weighed.
- **Fix:** A remark that hints at headings is [read both ways](../lists.md#remarks-that-may-be-headings), and is refused with its line unless both select the same.
- **Cost:** Such a file is refused where the old guess happened to be right, and its rows are held in memory and read again.
- **Test:** `test_headings_in_a_remark_are_applied_or_refused` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
