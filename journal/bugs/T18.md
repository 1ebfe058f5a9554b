# T18: A first `build` on a full disk left a folder that every later one refused

- Found by: an independent tester of the taps and `build`.
- How it showed: "no such table: catalog".
- Cause: The empty catalog was read before its table was made.
- Fix: An unreadable catalog in a folder with no blobs is a new one. With blobs it stays an error, or they would be swept.
- Cost: None.
- Test: `test_a_first_run_that_left_an_empty_catalog_is_mended`, in `tests/build/test_mishaps.py`.
