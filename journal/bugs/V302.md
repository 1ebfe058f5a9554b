# V302: Whole-day tables lose their caveat when Hours is set

- **Found by** an independent tester of the console.
- **How it showed:** The services were 5% short, with no caveat.
- **Cause:** The page had the caveats of the selected hours, and some panels asked for others.
- **Fix:** The server derives those panels from the same view, and the page shows the caveats of the other hours too.
- **Cost:** More lines above such a page.
- **Test:** `test_figures_of_the_whole_day_keep_its_caveats_when_hours_are_selected` in `tests/console/test_pins.py`.
