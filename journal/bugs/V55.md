# V55: A page that has seen its day deleted and made again offers no newer version

- **Found by** an independent tester of the console. By the code, it came with the fix of [V50](V50.md).
- **How it showed:** A page is open while its folder is removed and built anew, and then shows "deleted, now version 1". Another `build` makes version 2. The badge gains "superseded", but the only notice is of the deletion, and it has no link. The manual says that the page offers the new version. Loading the page again helps.
- **Cause:** `check` in `console/static/pins.js` now returns `deleted` together with `newer`, and `notice` in `frame.js` shows only the first.
- **Fix:** The page shows both notices.
- **Cost:** None.
- **Test:** `test_a_folder_that_is_built_again_with_as_many_packets_is_another_day` in `tests/console/test_standing.py`.
