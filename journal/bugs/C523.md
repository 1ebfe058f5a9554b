# C523: A revocation during a halt is lost when the control nodes get their newer disks back

- **Found by** an independent tester of the fixes to control nodes, keys and overload. It is a variant of [O511](O511.md). Release 0.7.0 took no revocation during a halt.
- **How it showed:** The control nodes start on old images, and the cluster halts. `cluster revoke` says that a worker is shut out. The control nodes then start on their right disks, which ends the halt. The revoked key joins, `cluster wait` finds its node in service, and `health` exits 0.
- **Promise:** docs/operations.md says that the command works while the catalog is halted, and that the machine must be enrolled again to come back.
- **Cause:** The other workers have the revocation in their labels. But `on_heartbeat` in `node/follower.py` tells of it only in an echo that objects, and only a restore takes it in.
- **Suggested fix:** Have an echo carry `of_halts` for as long as the catalog lacks one of them, and have a serving coordinator commit those.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/c523_a_revocation_is_lost_when_the_newer_disks_return.py`.
