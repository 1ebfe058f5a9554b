# O511: A revocation during a halt is lost if the catalog is emptied again before the restore

- **Found by** an independent tester of the operator's tools. Release 0.7.0 took no revocation during a halt.
- **How it showed:** An enrolled site has lost its catalog, and `cluster revoke` of a worker exits 0. The control nodes' `etcd/` folders are then deleted again, which docs/recovery.md advises if a restore leaves no token. Another worker runs all along. `cluster restore` succeeds without `--without`, and the revoked key joins and serves. A revocation from before the halt outlasts the same steps.
- **Promise:** docs/recovery.md says that every acknowledged revocation comes back. docs/operations.md says that one made during a halt "outlasts the restore".
- **Cause:** `Coordinator` in `control/coordinator.py` doesn't journal a `RevokeMachine` during a halt, so only the halted catalog has it. `restored_tokens` takes machines' revocations only from the histories.
- **Fix:** A node saves the signed tokens of a halted catalog in its label if they revoke another machine, before it answers the heartbeat. It honours them, and a restore takes those of every node.
- **Cost:** A field in the label and in the echo.
- **Test:** `test_a_machine_is_shut_out_during_a_halt_and_stays_so_after_the_restore` in `tests/simulation/test_revoked_machines.py`.
