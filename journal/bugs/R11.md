# R11: Labels came from the wrong column

- Found by: an independent tester of the readers and exports.
- How it showed: The label was `4711`, from `org_id`, in place of `Guest network`.
- Cause: The first heading that contained one of the five names was taken.
- Fix: An exact heading goes first, and then one that ends in such a name. A name in a table with spaces keeps all its words.
- Cost: None.
- Test: `test_labels_come_from_the_column_that_is_headed_so` in `tests/analysis/test_lists.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
