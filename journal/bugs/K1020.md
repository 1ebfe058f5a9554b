# K1020: A file that is followed by its own merge counts twice

- **Found by** a tester, from the journal's account of a changed model.
- **How it showed:** After A, the file A + sorted(A + B) was taken, and 3,000 packets counted as 5,000 with no note.
- **Cause:** The guard passed over any file that the upload begins with.
- **Fix:** The rest of such an upload is searched for that file. The tests' model now says so too, and takes each counted file as a whole.
- **Test:** `test_a_merge_is_refused_though_it_begins_as_its_part_does` in `tests/client/test_copies_and_merges.py`, and the seeded test in `tests/client/test_whole_files.py`.
