# V31: Filling says that a deleted day was never sent

- **Found by** an independent tester of the console.
- **How it showed:** A published day is deleted while its Filling page is open. The badge changes to "not published", and the page says "No tap has sent any of this day." The manual says that an open page marks its badge "deleted" and says so.
- **Cause:** `openPage` in `console/static/pages.js` gives Filling no pin, and only pins notice a deletion. `filling` in `console/filling.py` answers as for a day that has not begun.
- **Fix:** Filling has a pin that only notices a deletion. The page then shows the notice, and its badge says "deleted" before the day's present state.
- **Cost:** None.
- **Test:** `test_filling_says_that_its_day_was_deleted` in `tests/console/test_standing.py`.
