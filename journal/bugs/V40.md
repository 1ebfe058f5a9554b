# V40: Filling whose link names no day hides a deletion

- **Found by** an independent tester of the console.
- **How it showed:** The newest day is deleted while `#view=filling` shows it. The page moves to the day before, or says "This store has no days yet", and no notice or badge is left to say why. The manual says that an open page marks its badge "deleted" and says so. It is a variant of V31.
- **Cause:** In `openPage` of `console/static/pages.js`, such a page `isBehind` whenever the newest day is another, even an older one or none. `draw` in `app.js` keeps the old pin only if the new page failed.
- **Fix:** Once its day is deleted, such a page moves only to a later day.
- **Test:** `test_filling_with_no_day_in_its_link_stays_with_a_deleted_day` in `tests/console/test_standing.py`.
