# T7: The watcher signed a day off before it had sent a file that grew

- Found by: an independent tester of the taps and `build`.
- How it showed: Version 1 had 1,000 of 5,000 packets, and no unsigned tap.
- Cause: A file whose comparison with its appends was pending held nothing.
- Fix: It holds its days until it is acknowledged. Only the open copy that a compressor is making of an acknowledged file beside it doesn't. Every file is asked once more whether it is open.
- Cost: A sign-off waits for one reading of the last file.
- Test: `test_a_followed_file_that_has_grown_since_it_was_closed_is_sent_first`, in `tests/client/test_sign_off.py`.
