# O115: a restore looks for an old catalog's lists only where the lost history placed them

- **Found by** an independent tester of the operator's tools, by reading.
- **How it showed:** It has not been shown on a cluster. If the old catalog has moved a group's slots to other nodes, the restore can't read what it wrote there, and asks for `--without`.
- **Cause:** The first history's record of a group stood alone, and no audit looks for stray copies before the restore has ended.
- **Fix:** The other histories' nodes of a group count as leaving it, so readers ask them too.
- **Cost:** None.
- **Test:** `test_a_group_names_every_node_on_which_either_history_has_put_its_copies`, in `tests/records/test_restore_leftovers.py`.
