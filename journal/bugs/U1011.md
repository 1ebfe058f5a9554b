# U1011: Interfaces of one name in two networks share a lock

- **Found by** an independent tester.
- **How it showed:** The second recorder was refused.
- **Cause:** That of [U1002](U1002.md).
- **Fix:** That of U1002.
- **Test:** `test_an_interface_is_locked_under_any_name_but_only_in_its_own_network` in `tests/ops/test_recorder.py`.
