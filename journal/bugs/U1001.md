# U1001: A flood that fills the spool within one file stops the tap for good

- **Found by** an independent tester.
- **How it showed:** The day gained 0 of 200 packets four rotations later.
- **Cause:** The watcher kept a file until a later one had a packet, and on a full disk none can get one.
- **Fix:** On a full disk a later empty file is enough, and the recorder leaves one. See [full-spool.md](../full-spool.md).
- **Cost:** Each scan tries to write one nameless block on each disk.
- **Test:** The first two of `tests/client/test_full_spool.py`, and `test_recording_resumes_after_a_flood_has_filled_the_disk_within_one_file` in `tests/ops/test_recorder.py`.
