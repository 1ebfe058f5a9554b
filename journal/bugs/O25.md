# O25: during a grow, two new control nodes imposed their settings on three

- **Found by** an independent tester of the operator's tools.
- **How it showed:** The new nodes' short `keep_captures_s` was taken, and every capture expired.
- **Cause:** The majority was of the control nodes in the coordinator's own file, which still named three.
- **Fix:** It is of the most that the file, the catalog's members or etcd's own list names.
- **Cost:** None.
- **Test:** `test_during_a_grow_the_settings_are_those_of_most_of_the_five`, in `tests/simulation/test_membership.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
