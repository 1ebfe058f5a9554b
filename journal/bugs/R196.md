# R196: A joined table gets its labels from the wrong column

- **Found by** an independent tester of the readers. It came with the fix of [R165](R165.md).
- **How it showed:** A file of labels has rows under `#,IP,Name,Owner`, and then under `#,IP,Owner,Name`, as `cat` makes of two sheets. The later hosts are labelled with their owners, with no note. The same holds for `#fields`. Before that fix, both were refused. Under `# IP, Owner, Name`, a label is now both columns, where it was the first.
- **Cause:** `_require_one_reading` in `analysis/lists/reader.py`, which replaced `_require_no_new_table`, compares only the addresses of the two readings, and not their labels.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r196_joined_labels.py`.
