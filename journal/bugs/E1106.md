# E1106: a restore that was cut short mixed two histories' receipts

Status: fixed.

- **Found by** a tester of the fix of [L1006](L1006.md), which had widened the window from one day's receipts to those of all days.
- **How it showed:** The coordinator was killed while it wrote a catalog that joined two histories. The same command went on, and said "Restored". The day then counted 20 files twice and 20 not at all, with a right total.
- **Cause:** A day's new record was committed before the receipts that replaced the other history's. The next try took that mixture for a sound day.
- **Fix:** Receipts that will be replaced are deleted first, once they have been saved as orphans, and the new ones come last. Until then the day lacks a receipt, and no try takes it for its base.
- **Test:** `test_no_commit_of_a_restore_leaves_one_historys_record_with_the_others_receipts`, in `tests/records/test_catalog_parts.py`, looks at the catalog after each commit.
