# P445: A day isn't published after a restore has left out an overlap that crosses midnight

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** As in [P444](P444.md), but with files of 5 MB. The first day was published with 70,000 of 40,000 packets. The second got a receipt with the first day's last hour, and each of its rounds failed with an `IndexError` in `plan/coverage.py`, while `health` said ok. Neither `rebuild` nor sending the files again helped.
- **Promise:** A day has only its own packets, and is published after a restore.
- **Cause:** By reading: a restore offers one day's copy of a segment, and counts a piece again for its new hole. That count has both days' hours. `Segment.by_day` and `within` in `plan/receipt.py` return a segment of one day as it is, so its `trimmed` pieces aren't cut to the day.
- **Fix:** `trimmed` is always cut to the day. The first day's double count is [P444](P444.md), which is open.
- **Cost:** A segment with such pieces is packed once more.
- **Test:** `test_a_restore_gives_each_day_only_its_own_hours_of_an_overlap_across_midnight` in `tests/client/test_overlaps.py`.
