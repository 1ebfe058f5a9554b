# C521: A revocation during a halt misses a key that a fast clock dated

- **Found by** an independent tester of the fixes to control nodes, keys and overload. It is a variant of [O313](O313.md). Release 0.7.0 took no revocation during a halt.
- **How it showed:** A worker serves with a key that was dated five hours ahead. It goes off, and the catalog is lost. `cluster revoke` exits 0 during the halt, and says that the key is refused "unless it never joined". After the restore, that key joins and serves. A revocation after the restore shuts it out.
- **Promise:** docs/operations.md says that the command works while the catalog is halted, and that the revocation outlasts the restore.
- **Cause:** `revoke_machine` in `control/calls/admin.py` takes the keys' dates from the present catalog, which is empty. `_restored` in `control/restore/survey.py` carries the revocation over unchanged.
- **Fix:** A restore extends each revocation to that host's keys in every lost history that lacks the revocation.
- **Cost:** None, unless the machine was enrolled again in that other history. It must then be enrolled once more.
- **Test:** `test_a_restore_extends_a_revocation_only_to_the_keys_that_it_could_not_know` and the next in `tests/simulation/test_revoked_machines.py`.
- **After a review of the fix:** If a gap in the journal hid an ordinary revocation, the restore extended that too, and so shut out the key that the machine had come back with. One that an objecting node remembers from a serving catalog is now left as it is (`tests/simulation/test_reenrolled_machines.py`).
