# C523: A revocation during a halt is lost when the control nodes get their newer disks back

- **Found by** an independent tester of the fixes to control nodes, keys and overload. It is a variant of [O511](O511.md). Release 0.7.0 took no revocation during a halt.
- **How it showed:** The control nodes start on old images, and the cluster halts. `cluster revoke` says that a worker is shut out. The control nodes then start on their right disks, which ends the halt. The revoked key joins, `cluster wait` finds its node in service, and `health` exits 0.
- **Promise:** docs/operations.md says that the command works while the catalog is halted, and that the machine must be enrolled again to come back.
- **Cause:** The other workers have the revocation in their labels. But `on_heartbeat` in `node/follower.py` tells of it only in an echo that objects, and only a restore takes it in.
- **Fix:** A node's echoes carry a halt's signed revocations until the catalog has them, and a serving coordinator commits those. A restore also takes the ones that nodes last saw, which the journal may still lack.
- **Cost:** The newer catalog takes the key until it has heard one node that saw the halt. It can't know sooner.
- **Test:** `test_so_it_does_if_the_halt_ends_since_the_newer_disks_are_back` in `tests/simulation/test_revoked_machines.py`.
- **After a review of the fix:** A coordinator that wasn't enrolled checked no signature on what an echo told of, so a worker could have had any machine shut out. It now checks them once any node is enrolled (`test_no_coordinator_takes_a_revocation_that_a_worker_made_up` in `tests/site/test_keys.py`).
