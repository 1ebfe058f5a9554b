# J302: Two filters of one capture count twice

- **Found by** the project's own records.
- **How it showed:** Two filters gave 60,097 packets for 45,081, with status 0.
- **Cause:** Files shared packets only from three quarters on.
- **Fix:** Within a tap, one common mark leads to a reading, and eight common packets beyond chance refuse the upload: see [overlapping files](../overlapping-files.md).
- **Cost:** Threads that get the same packets with the same timestamps need `--separate`. Filters under two taps' names are still judged by three quarters, since two links may share broadcasts.
- **Still open:** Under two names, such filters are byte for byte two links that have some frames in common, which must both count. So no rule can count both right.
- **Test:** `test_any_other_overlap_is_refused`, and the expected failure `test_two_filters_under_two_names_do_not_count_twice`, in `tests/client/test_overlaps.py`.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
