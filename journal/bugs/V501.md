# V501: `changes` refuses a tap that the other side lacks

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** The tap `west` is new. `/api/changes` with `tap=east,west` against the day before gets status 400, and so does `tap=west` against a version from before its first file. `diff` answers both. Release 0.7.0 refuses them too.
- **Promise:** docs/console.md says that `changes` returns its entries as `diff` does. This is the console's part of [R429](R429.md).
- **Cause, before the fix:** `Console._narrowed` in `console/server.py` requires each side to know every tap.
- **Fix:** Only the first side must know the taps, and the answer has the `no_tap` caveat. Behind the refusal lay another: each side had its taps summed by a source of its own, and the first could not read the other's, so any two sides that differed failed. They now share one. The Compare page was refused too, since it pins and reads its other side by itself. It now marks those calls with `other_side`, and shows the caveat.
- **Cost:** None.
- **Test:** `test_a_tap_that_the_other_side_lacks_is_compared_and_named` in `tests/console/test_pins.py`, also in a browser.
