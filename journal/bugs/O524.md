# O524: A restore can end only by dropping a sound file of another tap

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It came with the fix of [P443](P443.md). Release 0.7.0 restores the same histories exactly.
- **How it showed:** The lost history published east's file, and deleted its capture. The old catalog took a short file from west, which shares no packet with it, and west removed that. Neither tap is listed. `cluster restore` fails and says "give --separate", an option that it lacks. `tap add` is refused during the restore. The cluster stays halted until `--without 1`, and the day then has 20,000 of 20,500 packets, with a caveat.
- **Promise:** Each acknowledged packet counts once. All the bytes are on sound disks, but no command counts them.
- **Cause:** `Orphans._admit` in `control/restore/reoffer.py` now applies an upload's refusals, without either of an upload's remedies.
- **Suggested fix:** Let the restore take the operator's word that the named files are separate, or take `tap add` while it waits.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o524_a_restore_can_only_drop_a_sound_file.py`.
