# O6: going on without unheard nodes marked no day

- **Found by** an independent tester of the operator's tools.
- **How it showed:** Half of a site was on old images, and the rest away. After `--without 6`, a day was published with half of its packets and no note.
- **Cause:** On a catalog that wasn't halted, `--without` only ended the wait.
- **Fix:** It records a doubt, which is lifted once enough of those nodes are back with their own disks and have not objected (`control/doubts.py`).
- **Cost:** A new key in the catalog. If the nodes never return, the days stay marked, also in a cluster of three with one dead machine.
- **Test:** `test_going_on_without_half_of_the_nodes_marks_the_days_and_new_disks_lift_nothing`, in `tests/simulation/test_absent_witnesses.py`. A test in `test_old_catalogs.py` had asserted the bug, and now checks the mark and its lifting.
