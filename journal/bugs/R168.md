# R168: Harmless text under a heading stops a list

- **Found by** an independent tester of the readers. It came with the fix of [R170](R170.md).
- **How it showed:** `[{"ip": "10.0.0.7", "cpe": ["cpe:/o:microsoft:windows_10::~~~~x64~"]}]` is refused for the address `10::`. Under `IP,Rack`, the row `10.0.0.7,3/8` is refused, and so is `7.5/15` under `Score`, though that fix says that a heading prevents it. 0.5.0 reads all of them rightly. Choosing the column helps.
- **Cause:** `Accounts.settle_rest` in `analysis/lists/accounts.py` rules out text in JSON only under a key of notes, even in an object that has an entry. `_is_ruled_out` takes a cell that starts like a short prefix for an address under any heading but a few known ones.
- **Fix:** In JSON, an address amid text is ruled out in an array of an object that has an entry, as it is in that object's other values. A fraction is ruled out under a heading of a measure or a place, such as `Score` or `Rack`.
- **Cost:** Under an unknown heading, `3/8` is still refused, since it has the same bytes as `10/8` under `Allowed`.
- **Test:** `test_what_has_one_meaning_is_read` in `tests/analysis/test_list_readings.py`.

Release 0.7.0 replaced this reader and its tests with [a grammar](../list-grammar.md), which `tests/analysis/test_lists.py` tests.
