# T224: after an upgrade, an old refused file makes dumpcap's sent files pass for a gap

Status: open. Rank 3.

- **Found by** an independent tester of the taps. It is no side effect of the fix of [T200](T200.md): commit 57bde9bf does the same.
- **How it showed:** rsync mirrored a real dumpcap's files, and 0.5.0 had sent numbers 1 to 4. The folder also had a refused file of a run three days earlier. After the upgrade, the watcher said that "file number 00003 … was never seen", though that file was sent and still in the folder, and didn't sign the day off. It signs off without the refused file. No packet is lost.
- **Cause:** `Watcher._scan` in `client/watch.py` gives `Gaps.note` only files that the notes don't have as sent. The notes of 0.5.0 have no numbers, so the refused file passes for the newest that was first found, and the sent ones after it for missing.
- **Fix:** None yet. For a writer that has no start, give `Gaps.note` the acknowledged files too.
- **Test:** `tests/finds/taps/t224_refused_file_at_an_upgrade.py`, which needs the program of 0.5.0.
