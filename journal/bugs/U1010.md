# U1010: A spool that its user can't reach is taken

- **Found by** an independent tester.
- **How it showed:** tcpdump ended at its first rotation.
- **Cause:** Only the folder's own owner and mode were checked.
- **Fix:** The recorder asks the kernel as that user.
- **Test:** `test_a_folder_that_its_user_cannot_reach_is_refused` in `tests/ops/test_recorder.py`.
