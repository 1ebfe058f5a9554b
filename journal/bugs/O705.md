# O705: The home gives a day that came from a second archive another matrix of as many packets

- **Found by** an independent tester of the operator's tools. By the code, it came with the fix of [O601](O601.md).
- **How it showed:** A second archive gets version 2 of a day. The site goes back to old disks, and makes a version 2 with another file of as many packets, as rotations by count have. That one goes to the home. The day is deleted, and taken back from the second archive as version 3. `archive --to HOME --check` then succeeds, but copies only an entry. The home's version 3 has the other file's cells, and the home has none of the cluster's. By the code, the day may then expire into it.
- **Promise:** docs/archive.md says that a run copies each day's newest version, and that a day expires only once all of that version has been read back.
- **Cause:** `Entry.has_matrix_of` compares only the life, the number and the total. So `with_latest_origin` in `archive/runs.py` sets `same_as` to the home's entry, and `_as_taken` names that entry's blobs. `last_of_its_life` uses the same test, so by the code `--from` can give an expired day the wrong matrix too.
- **Fix:** Another archive's entry stands for a day's origin only if its receipts add just what the day's first ones do ([O704](O704.md)).
  An expired day has no receipts, so `--from` could give it a second archive's matrix of the same number and total, and `--to` could amend that one. The catalog now keeps a digest of its files' ends (`Day.off_site_files`), and `entry_of_expired` compares that if the archive lacks the very entry.
  To demand the entry's own digest would have refused every second archive that has missed a sign-off.
- **Cost:** The catalog's record of a day and two messages have an optional field more. A run reads the receipts of each expired day of which its archive has only another entry.
- **The rest, ended in 0.10.0:** A day that a release before 0.9.0 let expire has no such digest, and nothing is left in the cluster to compare with. So an entry that only has its number and total no longer passes for it. `--to` leaves that entry alone, and `--from` refuses until the address names its life. The day then gets a new version number.
- **Tests:** `test_nor_is_it_entered_with_another_matrix_of_as_many_packets` and the three after it, in `tests/site/test_two_archives.py`.
