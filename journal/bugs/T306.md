# T306: A watcher doesn't look at its folder in an outage

- **Found by** an independent tester of the taps.
- **How it showed:** The nodes were paused for 25 s. Two files of a ring came and went beside a running watcher, which then signed off without their 10,000 packets.
- **Cause:** The one thread that scans also waited for appends, confirmations and sign-offs, and slept after a failure.
- **Fix:** Those wait on another thread, while scans go on and note debts. A file is acknowledged by its stamp, since such a scan may have found another under its name.
- **Cost:** A thread for each such wait.
- **Test:** `test_a_ring_file_that_comes_and_goes_while_the_cluster_is_silent_holds_its_day` in `tests/client/test_changing_files.py`.
