# T170: a power cut soon after a file's removal holds its day for good

- **Found by** an independent tester of the taps. It follows from the fix of [T161](T161.md).
- **How it showed:** On ext4 with the default options, the tap lost power 8 s after `--remove-sent` had removed an acknowledged file. The watcher then said that the file "was removed or overwritten before all of it was sent", and didn't sign the day off, though it had every packet. No packet is lost.
- **Cause:** The notes in `client/sent_log.py` use `synchronous = NORMAL`, so `drop_debt` isn't on the disk when `Watcher._remove` removes the file. ext4 commits the removal within 5 s, and Linux writes the notes after about 30 s.
- **Fix:** The notes are synced once a debt has come or gone: at the end of the scan, and before any removal.
- **Cost:** Up to two syncs for each file. Another program that removes a file within a scan of its acknowledgement, just before a power cut, can still leave its day to `send --done`.
- **Test:** `test_the_notes_are_on_the_disk_before_a_sent_file_is_removed`, in `tests/client/test_lost_files.py`.
