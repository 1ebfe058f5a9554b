# C115: publications that kept coming kept room from being made for a file

- **Found by** an independent tester of the cluster's core, as a lead, and shown by the developer who fixed it.
- **How it showed:** Some day was published about every 11 s. A file waited for room for over 90 s, and its `send` timed out.
- **Cause:** Captures go only after 10 s without a round or a replaced snapshot. Since [C81](C81.md) background rounds rest for that, but those that somebody awaits did not.
- **Fix:** While room is being made for a file, no round starts within 30 s of the last one's end, unless it mends a matrix (`control/rounds.py`).
- **Cost:** A publication can take up to 30 s longer meanwhile, for each of its steps.
- **Test:** `test_room_is_made_while_a_day_is_published_again_and_again`, in `tests/placement/test_wants.py`.
