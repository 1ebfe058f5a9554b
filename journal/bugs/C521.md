# C521: A revocation during a halt misses a key that a fast clock dated

- **Found by** an independent tester of the fixes to control nodes, keys and overload. It is a variant of [O313](O313.md). Release 0.7.0 took no revocation during a halt.
- **How it showed:** A worker serves with a key that was dated five hours ahead. It goes off, and the catalog is lost. `cluster revoke` exits 0 during the halt, and says that the key is refused "unless it never joined". After the restore, that key joins and serves. A revocation after the restore shuts it out.
- **Promise:** docs/operations.md says that the command works while the catalog is halted, and that the revocation outlasts the restore.
- **Cause:** `revoke_machine` in `control/calls/admin.py` takes the keys' dates from the present catalog, which is empty. `_restored` in `control/restore/survey.py` carries the revocation over unchanged.
- **Suggested fix:** Have the restore extend a halt's revocation to the dates of that host's members and former keys in every history.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/c521_a_revocation_in_a_halt_misses_a_fast_clocks_key.py`.
