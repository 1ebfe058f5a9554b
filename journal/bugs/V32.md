# V32: The Taps filter fails while another tap has not signed off

- **Found by** an independent tester of the console.
- **How it showed:** With `east` in Taps and no sign-off from `west`, every panel of Hunt and Drill says "this page's snapshot has been replaced: reload the page". Reloading doesn't help. That is so on each filling day of a site that lists its taps, and for good on a day that was published without a sign-off. If the console had shown the day before a sign-off was withdrawn, the page opens instead, and lists the findings of all taps without the caveat about `west`.
- **Cause:** `Console.answer` in `console/server.py` makes the pin's `_snapshot_id` from the manifest that is narrowed to the chosen taps, whose `unsigned_taps` lack the others. `_open` compares it with the id of the whole manifest. The page's caveats are narrowed too, though its findings are not.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/v32_tap_filter_fails_on_an_unsigned_day.py`.
