# S2: a restore undid what nodes had said during the halt

- **Found by** an independent tester under load.
- **How it showed:** A node stayed listed in its old zone, so one zone's loss took new captures.
- **Cause:** The members came from the journal, and a node compared its entry only before its first join.
- **Fix:** A node joins again whenever a view lists it wrongly, in a way that undoes no drain.
- **Cost:** None.
- **Test:** `test_a_node_that_changed_its_zone_during_the_halt_has_the_new_one_after_the_restore`, in `tests/simulation/test_absent_witnesses.py`.
