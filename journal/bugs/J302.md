# J302: Two filters of one capture count twice

- **Found by** the project's own records.
- **How it showed:** Two filters gave 60,097 packets for 45,081, with status 0.
- **Cause:** Files shared packets only from three quarters on.
- **Fix:** Within a tap, one common mark leads to a reading, and eight common packets beyond chance refuse the upload: see [overlapping files](../overlapping-files.md).
- **Cost:** Threads that get the same packets with the same timestamps need `--separate`. Filters under two taps' names are still judged by three quarters, since two links may share broadcasts.
- **Test:** `test_any_other_overlap_is_refused` in `tests/client/test_overlaps.py`.
