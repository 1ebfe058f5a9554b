# R17: Forked readers of a folder's `day.tap(...)` got another hour's cells

- Found by: an independent tester of the readers and exports.
- How it showed: 286 of 552 answers of a pool held another hour's cells.
- Cause: The children shared the offset of one temporary file, and each appended its own sums to it.
- Fix: `Spill` uses `pread` and `pwrite`, and a child writes to a file of its own.
- Cost: None.
- Test: `test_a_child_s_temporary_tiles_are_its_own` in `tests/exports/test_forks.py`.
