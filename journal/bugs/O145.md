# O145: with a SQLite catalog and one node of three off, a quick restart of the coordinator halts the cluster

- **Found by** an independent tester of the operator's tools.
- **Promise:** The cluster waits for its nodes only "after a restart of the whole site, or 12 s without a catalog" (docs/operations.md).
- **How it showed:** One node of a `cluster up` is off. The coordinator is killed, and is back in 1.6 s, before the standby has taken over. The cluster then answers nothing until the third node is started, and advises `cluster restore --without 1`. After a slower restart it serves. No data is lost.
- **Cause:** `_vacancy` in `control/election.py` lets a node take over from its own last term at once. It has followed nobody since it started, so `_term` marks the catalog as unproven, though the standby has followed it all along.
- **Fix:** A node that has just started, and finds its own term, asks the other control nodes for their views. If one has a view and another has none or is off, it leaves the term to that standby for up to 5 s. No catalog is believed on less evidence than before.
- **Cost:** Such a restart takes as long as an ordinary change of coordinator. A start waits up to 1 s more if a control machine is silent. If the standby is paused just then, the cluster still waits for the absent node.
- **Test:** `test_with_a_node_off_a_quick_restart_halts_only_if_no_standby_ran_throughout`, in `tests/simulation/test_cold_start.py`. The tester's script paused the standby until the new term, to win the race. It passes if the pause ends once the restarted node listens.
