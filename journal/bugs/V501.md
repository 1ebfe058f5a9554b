# V501: `changes` refuses a tap that the other side lacks

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** The tap `west` is new. `/api/changes` with `tap=east,west` against the day before gets status 400, and so does `tap=west` against a version from before its first file. `diff` answers both. Release 0.7.0 refuses them too.
- **Promise:** docs/console.md says that `changes` returns its entries as `diff` does. This is the console's part of [R429](R429.md).
- **Cause:** `Console._narrowed` in `console/server.py` requires each side to know every tap.
- **Suggested fix:** Pass the first side's taps as `expected` for the other, and return the `no_tap` caveat beside `scaled`.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/v501_changes_refuses_a_tap_that_the_other_side_lacks.py`.
