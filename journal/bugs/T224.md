# T224: after an upgrade, an old refused file makes dumpcap's sent files pass for a gap

- **Found by** an independent tester of the taps. It is no side effect of the fix of [T200](T200.md): commit 57bde9bf does the same.
- **How it showed:** rsync mirrored a real dumpcap's files, and 0.5.0 had sent numbers 1 to 4. The folder also had a refused file of a run three days earlier. After the upgrade, the watcher said that "file number 00003 … was never seen", though that file was sent and still in the folder, and didn't sign the day off. It signs off without the refused file. No packet is lost.
- **Cause:** `Watcher._scan` in `client/watch.py` gives `Gaps.note` only files that the notes don't have as sent. The notes of 0.5.0 have no numbers, so the refused file passes for the newest that was first found, and the sent ones after it for missing.
- **Fix:** A series begins at the newest of its writer's files that are in the folder, sent or not.
- **Cost:** One pass over the watched files' names when a writer is first seen.
- **Test:** `test_numbers_count_from_the_newest_file_even_if_an_earlier_release_sent_it`, in `tests/client/test_lost_files.py`. The tester's script, with the real dumpcap and release 0.5.0, passes.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
