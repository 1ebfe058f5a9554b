# O15: `build` aborted when an input was shortened

- Found by: an independent tester of the taps and `build`.
- How it showed: An error that named no file, and nothing published even with `--skip-refused`.
- Cause: A file that ended early raised an invariant's error.
- Fix: It counts as changed, so only the short file is refused.
- Cost: None.
- Test: `test_a_file_that_has_been_shortened_costs_only_itself`, in `tests/build/test_mishaps.py`.
