# T9: `send -` and `build -` cut a non-blocking standard input short

- Found by: an independent tester of the taps and `build`.
- How it showed: Each exited 0 with 500 of 5,000 packets.
- Cause: A read that found nothing ready was taken for the end.
- Fix: Both use `chunks_of`, which waits and reads again.
- Cost: None.
- Test: `test_a_pipe_that_does_not_block_is_read_to_its_end`, in `tests/build/test_mishaps.py`.
