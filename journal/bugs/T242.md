# T242: a refused file that was renamed and corrected holds its day once it is removed

- **Found by** an independent tester of the taps, as a lead, and repeated on a real cluster.
- **How it showed:** A refused file was renamed to `2.pcap.bad`, and a corrected `2.pcap` was acknowledged. The watcher was started again, and the renamed file was removed. The watcher said that it "was removed or overwritten before all of it was sent", and didn't sign the day off. No packet is lost.
- **Cause:** The correction dropped the debt. The next start refused the renamed file again, and made a new one.
- **Fix:** A corrected file's debt stays in the notes, marked as settled, for as long as that file is there unchanged (`Debt.is_corrected` in `client/owed.py`).
- **Cost:** None. The refused file still holds its day while it is in the folder.
- **Test:** `test_a_refused_file_that_was_renamed_and_corrected_holds_nothing_once_it_goes`, in `tests/client/test_lost_files.py`.
