# O176: a restore counts a node that only the old catalog knew among the lost history's bad disks

Status: fixed. Rank 3, promise.

- **Found by** an independent tester of the operator's tools.
- **Promise:** The restore "returns to the history that was lost, and adds what the old catalog has done since" (docs/operations.md).
- **How it showed:** Two control nodes go back to images, and the old catalog serves. A worker is added to it. The nodes with the lost history return, and every node is up. The restore is refused, since the two and the new worker "may hold the journal's end". It says to start them, though they run, so only `--without` is left, which marks every day for good. Without that worker, or once it is drained, the restore is whole.
- **Cause:** `_survey` in `control/recovery.py` takes the lost catalog's members from the merged records, which include the old catalog's. `absence` then counts the new node as a third bad disk.
- **Fix:** A node is left out of the count if no lost history lists it, it answers, and it knows nothing that the present catalog lacks. That was tried once and undone, since it let a restore lose a file ([O201](O201.md)). It is safe now that no journal relies on a node that it doesn't name.
- **Test:** `test_a_node_that_only_the_old_catalog_knew_is_no_bad_disk_of_the_lost_history`, in `tests/simulation/test_journal_gaps.py`.
