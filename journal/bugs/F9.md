# F9: a test's watcher waited for an earlier test's cluster

- **Found by** a full run of CI, in `test_recording_resumes_after_a_flood_has_filled_the_disk_within_one_file` in `tests/ops/test_recorder.py`. It failed if one worker ran both of its cases.
- **Cause:** Outside `tests/client/`, a worker's tests shared one state folder. Both cases use the same path for their spool, so the first one's stopped watcher still claimed it, and the second rightly kept its files. A reused inode could have done the same to other tests.
- **Fix:** Every test has a state folder of its own.
