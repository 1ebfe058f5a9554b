# V304: Compare shows scaled counts as packets

- **Found by** an independent tester of the console.
- **How it showed:** A link of 3,714 packets was listed and exported with 7,428.
- **Cause:** `changes` didn't return the note of its scaling.
- **Fix:** It does. The page shows it, and those headings end in `_scaled`, in an export too.
- **Cost:** Those headings change.
- **Test:** `test_scaled_figures_are_named_so_on_the_page_and_in_its_export` in `tests/console/test_pins.py`.
