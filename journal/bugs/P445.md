# P445: A day isn't published after a restore has left out an overlap that crosses midnight

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** As in [P444](P444.md), but with files of 5 MB. The first day was published with 70,000 of 40,000 packets. The second got a receipt with the first day's last hour, and each of its rounds failed with an `IndexError` in `plan/coverage.py`, while `health` said ok. Neither `rebuild` nor sending the files again helped.
- **Promise:** A day has only its own packets, and is published after a restore.
- **Cause:** By reading: a restore offers one day's copy of a segment, and counts a piece again for its new hole. That count has both days' hours. `Segment.by_day` and `within` in `plan/receipt.py` return a segment of one day as it is, so its `trimmed` pieces aren't cut to the day.
- **Suggested fix:** Always cut `trimmed` to the day.
- **Fix:** None yet.
- **Test:** `tests/finds/core/p445_a_day_is_never_published_after_a_restore_across_midnight.py`.
