# V31: Filling says that a deleted day was never sent

- **Found by** an independent tester of the console.
- **How it showed:** A published day is deleted while its Filling page is open. The badge changes to "not published", and the page says "No tap has sent any of this day." The manual says that an open page marks its badge "deleted" and says so.
- **Cause:** `openPage` in `console/static/pages.js` gives Filling no pin, and only pins notice a deletion. `filling` in `console/filling.py` answers as for a day that has not begun.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/v31_filling_says_a_deleted_day_was_never_sent.py`.
