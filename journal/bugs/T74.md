# T74: A watcher with new notes signs off a day that was deleted with its files

- Found by: an independent tester of the clients and connectors.
- Promise: docs/taps.md says that the watcher signs a deleted day off only once it has sent all its files again. It is a variant of C53.
- How it showed: A watcher sent and removed a file, and the day was deleted. It was started again with one more folder, sent the day's last file, and signed off a day that had 500 of the tap's 1,000 packets. The same happened if the new notes saw the day before its deletion, or if the first file was sent by hand.
- Cause: Only the notes knew what a deletion had taken, and they may be lost, or never have seen a file.
- Fix: A deleted day counts the files that it took from each tap, and the watcher counts those that it has sent again. The coordinator refuses the sign-off while the first number is the greater. See [the options](../sign-off-after-deletion.md).
- Cost: A deletion reads the day's receipts first, and its record keeps a number for each tap. A day needs `send --done` if the notes didn't see each lost file before the deletion, if its receipts couldn't be read then, or if an earlier release deleted it.
- Test: `test_a_deleted_day_waits_for_a_file_that_was_sent_before_the_watchers_restart` and its neighbours, in `tests/client/test_sign_off.py`.
