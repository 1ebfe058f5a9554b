# O524: A restore can end only by dropping a sound file of another tap

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It came with the fix of [P443](P443.md). Release 0.7.0 restores the same histories exactly.
- **How it showed:** The lost history published east's file, and deleted its capture. The old catalog took a short file from west, which shares no packet with it, and west removed that. Neither tap is listed. `cluster restore` fails and says "give --separate", an option that it lacks. `tap add` is refused during the restore. The cluster stays halted until `--without 1`, and the day then has 20,000 of 20,500 packets, with a caveat.
- **Promise:** Each acknowledged packet counts once. All the bytes are on sound disks, but no command counts them.
- **Cause:** `Orphans._admit` in `control/restore/reoffer.py` now applies an upload's refusals, without either of an upload's remedies.
- **Fix:** `cluster restore --separate` counts the captures that its last failure named as possible repeats. Their exact overlaps still count once. It takes the operator's word, since a part of the expired file under another tap's name looks the same.
- **Cost:** Such a restore takes two tries.
- **Test:** `test_files_that_cannot_be_compared_count_on_the_operators_word_and_their_overlap_once` in `tests/client/test_restored_overlaps.py`. The tester's script was rerun with `--separate` in place of `--without 1`.
