# T251: after a restart, an early copy that `send` had removed stands for a longer file that was refused

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T242](T242.md): commit 57bde9bf holds the day.
- **How it showed:** rsync brought the first 1,000 packets of a file, and `send --remove-sent` sent and removed them. rsync then brought all 2,000, with damage after the 1,500th, and the watcher refused the file. It was started again, and refused it again. Once the file was removed, the watcher signed the day off with 1,100 of 2,100 packets, though no copy had come since the refusal. It holds the day without the restart. [Taps](../../docs/taps.md#what---watch-does) promises that a refused file holds its days "even once it is removed". Its table of unsent files lets "any acknowledged copy" settle one, but an earlier copy does so only after a restart.
- **Cause:** Each start reads the whole list of removed files again. `Owed.settle_removed` in `client/owed.py` passes the early copy to `_pay`, which takes it for a correction. That used to drop the debt, and the same scan made it anew. Now it stays as `is_corrected`, which `note` and `note_refusal` keep. The check `came_later` of [T241](T241.md) covers only files without a first packet. By reading, a restart after the removal drops the debt too, as it did before.
- **Fix:** A refused file's debt notes that file's change time. A file that `send` has removed settles it only if it has a later change time, or is at least as long. The check of T241 used the refused file's modification time, which rsync keeps, so it now demands the later change time too. The new rule settles no debt that the old one kept.
- **Cost:** A shorter corrected copy that `send --remove-sent` takes settles nothing if the refused file was changed or renamed after that copy was made, and refused again. The day then needs the copy once more, or `send --done`.
- **Test:** `test_only_a_later_copy_that_send_removes_stands_for_a_longer_refused_one`, in `tests/client/test_lost_files.py`. The tester's script, with the real rsync, passes.
