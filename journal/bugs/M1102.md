# M1102: A container that is made again for the 18th time never signs off

- **Found by** an independent tester.
- **How it showed:** The cluster waited for the one before it.
- **Cause:** A ledger counted its predecessors' folders as its own, and the oldest had been forgotten.
- **Fix:** It reports those apart, and no successor needs them.
- **Test:** `test_a_container_leaves_one_ledger_however_often_it_is_made_again` in `tests/client/test_several_watchers.py`.
