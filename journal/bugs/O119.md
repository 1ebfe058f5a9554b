# O119: finishing a restore that 0.5.0 began drops captures without a word

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A history deleted a day, and the other took a file for it. Release 0.5.0 began the restore, and this release finished it. The file was gone, and nothing said so.
- **Cause:** That release took the deletion with the higher commit, and left no record of where the histories parted. So every receipt with a lower epoch passed for deleted.
- **Fix:** Which of them the deletion covered can't be told any more. So their day is marked as possibly incomplete, and their blobs are kept as unexplained.
- **Cost:** Such a day is marked even if the deletion covered them all. The files must be sent again to count. If the day is left empty, `health` names only the kept data.
- **Test:** `test_a_deletion_that_an_earlier_restore_chose_by_its_number_leaves_a_doubt`, in `tests/records/test_restore_leftovers.py`.
