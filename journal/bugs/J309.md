# J309: A stolen worker can halt the cluster, which blocked its own revocation

- **Found by** the project's own records.
- **How it showed:** In the simulation, a worker claimed a commit that nobody had made. The cluster halted, and `cluster revoke` waited for a restore, after which the worker could halt it again.
- **Cause:** A worker's claims are believed unproven, and a halted catalog took no revocation.
- **Fix:** In part. A halted catalog takes a revocation, the nodes follow it at once, and a restore carries it over. The false claim still halts the cluster, and the restore then needs `--without`. Believing only commits that a coordinator has signed needs a new field in every disk's label, and a rule for the labels without one, which may be the only witnesses of a real loss. That was not built. Nor were signed reports of disks and clocks. A worker can also still miscount.
- **Cost:** A revocation made in a halt lies only in the catalog until the restore.
- **Test:** `test_a_machine_is_shut_out_during_a_halt_and_stays_so_after_the_restore` in `tests/simulation/test_revoked_machines.py`. `test_a_worker_that_claims_a_commit_which_nobody_made_halts_nothing` in `tests/simulation/test_revoking.py` is an expected failure.
