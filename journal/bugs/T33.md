# T33: The watcher signed a day off before the next file's late packets were sent

- Found by: an independent tester of the taps and `build`.
- How it showed: Version 1 had 1,000 of 1,010 packets.
- Cause: An unsent file was judged by its first packet alone.
- Fix: A file that begins in a day's first second is read past that second. If it ends inside a record before then, it holds the day.
- Cost: A quiet, buffered tap's sign-off may wait for its next write.
- Test: `test_late_packets_after_the_next_days_first_are_sent_first`, in `tests/client/test_sign_off.py`.
