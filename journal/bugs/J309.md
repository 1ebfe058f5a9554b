# J309: a stolen worker's word could halt the cluster, and have captures go early

- **Found by** the project's own records.
- **How it showed:** In the simulation, a worker claimed a commit that nobody had made. The cluster halted, and `cluster revoke` waited for a restore, after which the worker could halt it again. As a relay, it could report full disks and wrong clocks for its team.
- **Cause:** A worker's claims and relayed reports were believed unproven, and a halted catalog took no revocation.
- **Fix:** A halted catalog takes a revocation, and a restore carries it over. At an enrolled site, a claim needs the coordinator's signature of that commit, and a relayed echo needs its own node's seal. [signed-commits](../signed-commits.md) has the design, and the rule for older labels.
- **No fix is possible for the rest:** A key that has never followed a signing catalog is believed, since a real witness from 0.7.0 shows the same label. A worker can also still miscount what it is given to add.
- **Cost:** About 0.7 kB more in each heartbeat, echo, acknowledgement and blob of the journal, at an enrolled site. If one machine's only sign of a loss is a label without a proof, and its key has already followed this catalog, the operator must call the halt.
- **Test:** `tests/simulation/test_false_claims.py`, and `test_a_machine_is_shut_out_during_a_halt_and_stays_so_after_the_restore` in `tests/simulation/test_revoked_machines.py`.
