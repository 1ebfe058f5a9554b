# E1107: an old backup made `restore --without` lose more than no backup

Status: fixed.

- **Found by** a tester of the fix of [L1006](L1006.md).
- **How it showed:** Some parts of a checkpoint had lost all copies. With an old backup, the days in its other parts lost their receipts too.
- **Cause:** Any whole checkpoint, however old, ruled out one that lacked a part.
- **Fix:** That one is applied on top, unless whole batches go on from the older.
- **Test:** `test_a_checkpoint_that_lacks_a_part_is_used_only_to_narrow_a_gap`, in `tests/records/test_catalog_parts.py`.
