# R196: A joined table gets its labels from the wrong column

- **Found by** an independent tester of the readers. It came with the fix of [R165](R165.md).
- **How it showed:** A file of labels has rows under `#,IP,Name,Owner`, and then under `#,IP,Owner,Name`, as `cat` makes of two sheets. The later hosts are labelled with their owners, with no note. The same holds for `#fields`. Before that fix, both were refused. Under `# IP, Owner, Name`, a label is now both columns, where it was the first.
- **Cause:** `_require_one_reading` in `analysis/lists/reader.py`, which replaced `_require_no_new_table`, compares only the addresses of the two readings, and not their labels.
- **Fix:** A remark that may be headings is refused if it puts the labels in another column. In a file of labels, a first remark that is as wide as the row and has a heading such as `Name` gives the headings.
- **Cost:** Such joined tables are refused, not read.
- **Test:** `test_a_joined_table_takes_no_label_from_another_column` and `test_labels_with_one_meaning_are_read` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
