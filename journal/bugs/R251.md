# R251: A label in a lined-up table keeps one of its two quotes

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R201](R201.md). 57bde9bf drops both quotes, and 0.5.0 gives only the first word.
- **How it showed:** Under a lined-up `IP  Name`, the name `Lab "A"` gives the label `Lab "A`, and `"Zeus" file server` gives `Zeus" file server`. No word is lost, and the right address gets it.
- **Cause:** `Places.cells` in `analysis/lists/places.py` stripped quotes from each end of a cell, whether or not they enclosed it.
- **Fix:** It strips them only if they enclose the cell, and it has no others.
- **Cost:** None.
- **Test:** `test_a_lined_up_label_loses_only_quotes_that_enclose_it` in `tests/analysis/test_list_layout.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
