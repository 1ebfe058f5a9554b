# R14: `hypersum.read` reversed the addresses of hypersum's own export

- Found by: an independent tester of the readers and exports.
- How it showed: Read in one list with a file that needs `byte_order="reversed"`, 10.0.0.1 came back as 1.0.0.10.
- Cause: The option was applied to every indexed matrix.
- Fix: It isn't applied to a file with hypersum's notes. A bare UINT64 `grb` with none, which may be an older export, is refused in such a list.
- Cost: None.
- Test: `test_the_byte_order_of_other_files_leaves_an_export_alone` in `tests/exports/test_foreign.py`.
