# V32: The Taps filter fails while another tap has not signed off

- **Found by** an independent tester of the console.
- **How it showed:** With `east` in Taps and no sign-off from `west`, every panel of Hunt and Drill says "this page's snapshot has been replaced: reload the page". Reloading doesn't help. That is so on each filling day of a site that lists its taps, and for good on a day that was published without a sign-off. If the console had shown the day before a sign-off was withdrawn, the page opens instead, and lists the findings of all taps without the caveat about `west`.
- **Cause:** `Console.answer` in `console/server.py` makes the pin's `_snapshot_id` from the manifest that is narrowed to the chosen taps, whose `unsigned_taps` lack the others. `_open` compares it with the id of the whole manifest. The page's caveats are narrowed too, though its findings are not.
- **Fix:** A pin's id and caveats are those of the whole snapshot, and only the panels are narrowed to the chosen taps.
- **Cost:** A page of one tap also shows the caveats about the others, and its badge counts all files.
- **Test:** `test_one_tap_is_shown_while_another_has_not_signed_off` in `tests/console/test_standing.py`.
