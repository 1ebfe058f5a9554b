# J472: beside eight files, one that a reading showed to share packets could be taken

- **Found by** a developer, from reading. It was shown in one process, with the reading's result given, and not on a cluster. No release has it.
- **Cause:** Screening set the other file aside by its sample, and only files that weren't set aside could refuse the upload. Their common packets would have counted twice.
- **Fix:** A file that a reading has shown to share packets is never set aside (`plan/inquiry.py`).
- **Cost:** None.
- **Test:** `test_a_file_that_a_reading_shows_to_share_packets_is_refused_beside_any_number_of_taps` in `tests/client/test_screening_strays.py`.
