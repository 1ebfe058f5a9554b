# U1002: A renamed interface gets a second recorder

- **Found by** an independent tester.
- **How it showed:** 600 packets counted for 300.
- **Cause:** The lock had the interface's name.
- **Fix:** It has its index and network namespace.
- **Test:** `test_an_interface_is_locked_under_any_name_but_only_in_its_own_network` in `tests/ops/test_recorder.py`.
