# T1012: `tap units` crashes on a proxy's URL

- **Found by** an independent tester.
- **How it showed:** It ended in a `ValueError`.
- **Cause:** It parsed the address itself.
- **Fix:** It shares `addresses_of` with the client.
- **Test:** `test_the_recorder_leaves_out_the_ports_that_the_watcher_sends_to` in `tests/ops/test_tap_setup.py`.
