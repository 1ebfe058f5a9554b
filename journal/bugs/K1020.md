# K1020: A file that is followed by its own merge counts twice

- **Found by** a tester, from the journal's account of a changed model.
- **How it showed:** After A, the file A + sorted(A + B) was taken, and 3,000 packets counted as 5,000 with no note.
- **Cause:** The guard passed over any file that the upload begins with.
- **Fix:** The rest of such an upload is searched for that file. The tests' model now says so too, and takes each counted file as a whole.
- **Test:** `test_a_merge_is_refused_though_it_begins_as_its_part_does` in `tests/client/test_copies_and_merges.py`, and the seeded test in `tests/client/test_whole_files.py`.

A recorded check of 0.10.0 at seed 911729 once broke the counting rule, and its record wasn't kept. Its two directors' draws were later replayed in one process, in ten orders each. On 0.10.0 the fourth scene of one shows this bug in five orders, the fifth of the other in one, and no other breach appears in their first ten scenes. With the fix, none does in five orders. So it was very likely this bug, though the replay has no faults and no races.
