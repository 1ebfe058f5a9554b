# D308: Files that begin with one equal filler pass for one file

- **Found by** a review of the code.
- **How it showed:** A deletion counted three such files as one, so a watcher could sign the day off after sending one again. After a roll-back, an archive let a version with one such file hide a version with another.
- **Cause:** A file was known by its first packet.
- **Fix:** It is known by its first 100 packets. For deletions and archives, a shorter one is known by all of its packets, unless it was shown to begin a longer one (`plan/deleted_files.py`).
- **Cost:** After a deletion, a day with several files of under 100 packets and one filler may need `send --done`.
- **Test:** `test_a_deletion_counts_each_file_though_all_begin_with_one_filler` in `tests/calls/test_watchers_sign_off.py`, and `test_a_file_hides_no_other_that_begins_with_the_same_packet` in `tests/site/test_expired_days.py`. `tests/client/test_stray_beginnings.py` has the watcher's side.
