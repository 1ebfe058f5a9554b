# T19: Builds that published nothing filled the disk

- Found by: an independent tester of the taps and `build`.
- How it showed: The folder grew by 1 MB a run, and then every run failed.
- Cause: Garbage was swept only after a publication.
- Fix: It is swept before the first write, and after every run that ends, by the stored catalog.
- Cost: The receipts are read once more in each run.
- Test: `test_runs_that_publish_nothing_take_no_more_room`, in `tests/build/test_mishaps.py`.
