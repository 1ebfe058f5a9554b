# T24: A `build` that was killed in a commit locked out readers who can't write

- Found by: an independent tester of the taps and `build`.
- How it showed: "attempt to write a readonly database".
- Cause: SQLite must write to undo the commit.
- Fix: Such a reader undoes it in a temporary copy.
- Cost: A copy of the catalog for each read, until a writer comes.
- Test: `test_a_reader_that_may_not_write_sees_past_a_commit_that_was_killed`, in `tests/build/test_mishaps.py`.
