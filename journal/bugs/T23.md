# T23: A file that was built while it grew couldn't be read back once it was compressed

- Found by: an independent tester of the taps and `build`.
- How it showed: `packets` gave 3,000 of 5,000.
- Cause: Only an equal receipt was relocated.
- Fix: A beginning whose file has gone gets the longer file's path, and is cut from that when it is read.
- Cost: Segments gain the optional field `in_longer`. Reading such a beginning takes a temporary file.
- Test: `test_a_file_that_was_read_while_it_grew_is_found_in_its_compressed_self`, in `tests/build/test_mishaps.py`.
