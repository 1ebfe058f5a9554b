# O704: A day that comes back from a second archive hides a larger life in the home

- **Found by** an independent tester of the operator's tools. It is a variant of [O308](O308.md) and [O601](O601.md).
- **How it showed:** The home has a version of 5,300 packets, which the second archive misses. The site goes back to old disks, and publishes two versions without that file. The home rightly keeps both lives, and its readers get the 5,300. The day expires, and is taken back from the second archive. After the next `archive --to HOME`, the home's readers get 900 packets, and no caveat names the other life.
- **Promise:** docs/archive.md says that "readers get the newest version of the life with the most packets, and a caveat that names each other life".
- **Cause:** Each archive numbers its own branches, so the new history is `LIFE.1` in the home and `LIFE` in the second archive. `taken_from` keeps the second archive's name, and `Entry.covers` takes a higher version under the same name for a later entry of the home's `LIFE`. So `Archive.standing` hides that life.
- **Fix:** A run finds a day's origin anew for the archive that it writes to (`archive/origins.py`): by its digest, or else by the day's receipts. It takes the life from the entry that it finds. If it finds none, and the name would hide a life with files that the cluster lacks, the origin is written as `LIFE.0`, which hides nothing.
- **Cost:** For a day whose origin the archive lacks, each run reads the receipts of the cluster's version and of an entry or two. An entry that 0.8.0 wrote wrongly is put right by the next run, but only while the cluster has the day.
- **Test:** `test_a_day_from_a_second_archive_hides_no_life_that_it_lacks` in `tests/site/test_two_archives.py`.
