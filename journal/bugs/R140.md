# R140: `hunt --follow` passes over a day whose folder was built anew

- **Found by** an independent tester of the readers.
- **How it showed:** A followed `build` folder is removed and built again with one more capture, of a day before yesterday. `hunt DAY` reports that capture's scan, and `--follow` never does, nor has it a note. The manual says that it covers any day that gets packets. A cluster is not affected, since a deleted day's versions go on counting.
- **Cause:** `Follower._days` in `analysis/hunt/follow.py` picks an older day only if its version's number differs from the one that was hunted, and a new folder starts at 1 again.
- **Fix:** The follower's state notes when each of a folder's days began, and forgets what it hunted of a day that has begun anew.
- **Cost:** Every day of such a folder is hunted once more, also one from before the follower's first start.
- **Test:** `test_a_day_whose_folder_is_built_anew_is_hunted` in `tests/analysis/test_follow.py`.
