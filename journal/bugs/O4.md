# O4: the migration did not wait for workers that had been given up on

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Five workers were stopped five minutes before the rest and started after them. 16 of 40 captures were named as lost.
- **Cause:** Members in the state `out` were not counted as absent, though that state says only that repairs had begun.
- **Fix:** Each listing says who answered it. A blob is taken for lost only if every member that isn't drained has answered without it. Otherwise the migration waits, and `health` names the nodes. `cluster drain` gives one up, and the old format's files are then kept until `discard`.
- **Cost:** A machine that died under 0.4.0 and was never drained costs 30 s, and a drain if some blob is lost.
- **Test:** `test_it_waits_for_workers_that_were_given_up_on`, in `tests/releases/test_absent_nodes.py`.
