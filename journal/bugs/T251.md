# T251: after a restart, an early copy that `send` had removed stands for a longer file that was refused

Status: open. Rank 2.

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T242](T242.md): commit 57bde9bf holds the day.
- **How it showed:** rsync brought the first 1,000 packets of a file, and `send --remove-sent` sent and removed them. rsync then brought all 2,000, with damage after the 1,500th, and the watcher refused the file. It was started again, and refused it again. Once the file was removed, the watcher signed the day off with 1,100 of 2,100 packets, though no copy had come since the refusal. It holds the day without the restart. [Taps](../../docs/taps.md#what---watch-does) promises that a refused file holds its days "even once it is removed". Its table of unsent files lets "any acknowledged copy" settle one, but an earlier copy does so only after a restart.
- **Cause:** Each start reads the whole list of removed files again. `Owed.settle_removed` in `client/owed.py` passes the early copy to `_pay`, which takes it for a correction. That used to drop the debt, and the same scan made it anew. Now it stays as `is_corrected`, which `note` and `note_refusal` keep. The check `came_later` of [T241](T241.md) covers only files without a first packet. By reading, a restart after the removal drops the debt too, as it did before.
- **Fix:** None yet. Let a removed file correct a refused one only if it came later. Compare with the refused file's change time, since rsync keeps an older modification time, as it does here. That has not been tried.
- **Test:** `tests/finds/taps/t251_earlier_removal_settles_a_refused_file.py`.
