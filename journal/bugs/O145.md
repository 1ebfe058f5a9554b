# O145: with a SQLite catalog and one node of three off, a quick restart of the coordinator halts the cluster

- **Found by** an independent tester of the operator's tools.
- **Promise:** The cluster waits for its nodes only "after a restart of the whole site, or 12 s without a catalog" (docs/operations.md).
- **How it showed:** One node of a `cluster up` is off. The coordinator is killed, and is back in 1.6 s, before the standby has taken over. The cluster then answers nothing until the third node is started, and advises `cluster restore --without 1`. After a slower restart it serves. No data is lost.
- **Cause:** `_vacancy` in `control/election.py` lets a node take over from its own last term at once. It has followed nobody since it started, so `_term` marks the catalog as unproven, though the standby has followed it all along.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o145_quick_restart_halts_a_sqlite_cluster.py`.
