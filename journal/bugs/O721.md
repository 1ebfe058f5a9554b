# O721: A late file takes a taken-back day's sign-offs from the archive

- **Found by** an independent tester of the fixes to the archive and to `hunt`.
- **How it showed:** A tap signs a day off after its publication. The day is archived, deleted and taken back. A late file comes, and `archive --to` runs before the next version. The archive's readers are then told that this tap hasn't signed off, and the cluster's are not. The first run after the next version mends it. Sending a followed file again does the same as a late file. Release 0.8.0 has it too.
- **Promise:** docs/archive.md says that a day brings its sign-offs with it, and that every question works on an archive as on a cluster.
- **Cause:** A take-back writes the signers into the new manifest. `_as_taken` in `archive/copying.py` names the old manifest in its place, and relies on `Version.signed_off`. `Archiving._held` leaves that empty while a receipt is unpublished.
- **Fix:** If the version lists no signers, `_as_taken` gives it those of the cluster's manifest, less any that have withdrawn.
- **Cost:** A run reads the manifest of each taken-back day that lists no signers.
- **Test:** `test_a_taken_back_day_keeps_its_sign_offs_in_the_archive_while_a_late_file_waits` in `tests/site/test_expired_days.py`.
