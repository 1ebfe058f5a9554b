# A1108: `retract --tap` failed for over 3,900 files

Status: fixed.

- **Found by** a tester of `retract`, before its release.
- **How it showed:** It said only that the request was over 262,144 bytes.
- **Cause:** The request names each file, and had the limit of an ordinary call.
- **Fix:** It may have 16 MiB, which is 240,000 files.
- **Test:** `test_a_request_may_name_all_the_files_of_a_large_tap`, in `tests/site/test_retract.py`.
