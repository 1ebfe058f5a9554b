# J55: a rebooted node and the watcher's haste at a rotation had no test

- **Found by** a review of the project's own records.
- **Cause:** The first test was deleted with the old sender, and the second was never written.
- **Fix:** A relay takes an upload's bytes and leaves the connection open and silent, while the node answers every other one. The test fails if the sender has no limit on silence. The watcher's two tests fail if it looks no sooner after midnight, or appends before it signs off.
- **Test:** `tests/upload/test_half_open.py` and `tests/client/test_rotation.py`.
