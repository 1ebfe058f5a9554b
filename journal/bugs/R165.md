# R165: Headings such as `#Name,Length,Network` are still lost

- **Found by** an independent tester of the readers. It is a variant of [R160](R160.md).
- **How it showed:** In `# ip,hits`, `10.0.0.7,5`, `# network,prefix_length`, `10.0.1.0,24`, as `cat` makes of two feeds, the network is one address, with no note. So is `office,24,10.0.0.0` under `#Name,Length,Network` if the row is wider or narrower than the headings, if a title with a date in the last column is above them, or if the mark is `//` or `;`. Without the marks, each is read whole or refused.
- **Cause:** In `analysis/lists/grid.py`, `_marked_names` is sure only of a cell that is just `#`, or `#fields`. So `_require_no_new_table` passes other headings, and `_with_marked_headings` wants them exactly as wide as the first row, with no title over the addresses. Without headings, a number before the address is not weighed.
- **Fix:** That of [R164](R164.md). It holds for every mark, width and place in the file.
- **Cost:** A table that is joined to another is refused if its own headings would change what it selects.
- **Test:** `test_headings_in_a_remark_are_applied_or_refused` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
