# V50: a "so far" page drops the notice of a deletion once the day fills again

- **Found by** an independent tester of the console. It is a variant of [R70](R70.md).
- **How it showed:** Today was published and deleted while an idle page showed it "so far". A watcher sent its open file again. The page said "deleted" for about three seconds, and then showed 503 packets for 5,500 with no word of it. The manual says that it marks its badge "deleted" and says so, even if the day is filling again.
- **Cause:** `draw` in `console/static/app.js` keeps the old pin only if the new page failed, and "so far" opens again as soon as the new life has a snapshot.
- **Fix:** A pin takes over the notice from the one that it replaces. The badge then says "deleted, now so far", as Filling's does.
- **Cost:** None.
- **Test:** `test_so_far_still_says_that_its_day_was_deleted_when_that_fills_again` in `tests/console/test_standing.py`.
