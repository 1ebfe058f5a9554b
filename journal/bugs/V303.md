# V303: New since with Hours draws wrong bars

- **Found by** an independent tester of the console.
- **How it showed:** A total of 0 stood above a selected bar of 70,278.
- **Cause:** Charts dropped the hours from their question, which moved the earlier time.
- **Fix:** They send the same selection, and the server widens the open view.
- **Cost:** None.
- **Test:** `test_bars_judge_new_links_as_the_total_does` in `tests/console/test_pins.py`.
