# O752: A restore that leaves one day of a file out loses its packets with the other day's captures

- **Found by** a developer, from an independent tester's lead.
- **How it showed:** The lost history takes a file that crosses midnight. The old catalog lets the second day expire into an archive. `restore --without` counts the first day's part, and says that it keeps the rest on the disks. After `delete FIRST --captures`, no blob of the file was left, though nobody had run `discard`. An expiry of captures does the same.
- **Promise:** docs/recovery.md says that `--without` keeps the capture uncounted, and that only `discard` deletes such data.
- **Cause:** The restore kept all blobs from before it that no day names. The first day names the file, which made it count as explained from then on (`UnexplainedBlobs.note_named`).
- **Fix:** The restore also keeps by name each upload that a day is left without (`Orphans._untaken`). If a day's list of receipts can't be read, it does so for the files of other days that go on into that one.
- **Cost:** `health` warns until `discard`, even if the left-out capture's bytes are lost. While the other day keeps the file, the warning doesn't count its size.
- **Not covered:** If a day's list can't be read, and the file's other day didn't need its part offered again, nothing names the file for the first. That takes a list that is lost or away as well.
- **Test:** `test_a_file_is_kept_by_name_for_the_day_that_is_left_out_though_its_other_day_takes_it` in `tests/client/test_restored_overlaps.py`.
