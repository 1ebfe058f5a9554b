# T6: `--done` missed an open `.x.pcap`

- Found by: an independent tester of the taps and `build`.
- How it showed: It signed off beside an open `.b.pcap`, `.incoming/b.pcap` and an empty `dump0`.
- Cause: Only a few temporary names were judged.
- Fix: Every skipped file that is named or begins like a capture holds its days, and so does an empty one that is open. The watcher shares the test.
- Cost: Hidden folders are searched, and old captures in one hold their days.
- Test: `test_an_open_capture_under_a_name_that_is_skipped_holds_the_day_back`, in `tests/client/test_done.py`.
