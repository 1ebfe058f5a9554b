# T20: One input's I/O error aborted the whole `build`

- Found by: an independent tester of the taps and `build`.
- How it showed: With `--skip-refused`, a sound file wasn't published.
- Cause: Only two kinds of error refused a file.
- Fix: Any error in reading a file refuses it. Errors in writing the store name the store, and end the run.
- Cost: None.
- Test: `test_a_file_that_gives_an_io_error_costs_only_itself`, in `tests/build/test_mishaps.py`.
