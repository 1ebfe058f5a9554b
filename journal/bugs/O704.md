# O704: A day that comes back from a second archive hides a larger life in the home

- **Found by** an independent tester of the operator's tools. It is a variant of [O308](O308.md) and [O601](O601.md).
- **How it showed:** The home has a version of 5,300 packets, which the second archive misses. The site goes back to old disks, and publishes two versions without that file. The home rightly keeps both lives, and its readers get the 5,300. The day expires, and is taken back from the second archive. After the next `archive --to HOME`, the home's readers get 900 packets, and no caveat names the other life.
- **Promise:** docs/archive.md says that "readers get the newest version of the life with the most packets, and a caveat that names each other life".
- **Cause:** Each archive numbers its own branches, so the new history is `LIFE.1` in the home and `LIFE` in the second archive. `taken_from` keeps the second archive's name, and `Entry.covers` takes a higher version under the same name for a later entry of the home's `LIFE`. So `Archive.standing` hides that life.
- **Suggested fix:** Find an origin in an archive by its digest or its manifest's digest, and take its life from the entry that is found. An origin that the archive lacks should hide an entry only if `goes_on_from` holds, which the run that writes the entry can check.
- **Test:** `tests/finds/operator/o704_a_second_archives_entry_hides_a_life_in_the_home.py`.
