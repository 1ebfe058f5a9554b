# O705: The home gives a day that came from a second archive another matrix of as many packets

- **Found by** an independent tester of the operator's tools. By the code, it came with the fix of [O601](O601.md).
- **How it showed:** A second archive gets version 2 of a day. The site goes back to old disks, and makes a version 2 with another file of as many packets, as rotations by count have. That one goes to the home. The day is deleted, and taken back from the second archive as version 3. `archive --to HOME --check` then succeeds, but copies only an entry. The home's version 3 has the other file's cells, and the home has none of the cluster's. By the code, the day may then expire into it.
- **Promise:** docs/archive.md says that a run copies each day's newest version, and that a day expires only once all of that version has been read back.
- **Cause:** `Entry.has_matrix_of` compares only the life, the number and the total. So `with_latest_origin` in `archive/runs.py` sets `same_as` to the home's entry, and `_as_taken` names that entry's blobs. `last_of_its_life` uses the same test, so by the code `--from` can give an expired day the wrong matrix too.
- **Suggested fix:** Compare the manifests' digests, or else the receipts, before two entries count as one matrix. [O704](O704.md) has the same root.
- **Test:** `tests/finds/operator/o705_the_home_gives_a_taken_back_day_another_matrix.py`.
