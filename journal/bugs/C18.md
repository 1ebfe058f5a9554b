# C18: one flipped bit in a key of the catalog had a day's captures deleted

- **Found by** an independent tester of the cluster's core.
- **How it showed:** One of three etcd members had a damaged key. After a restart the day was unknown, and its five captures were deleted.
- **Cause:** A record's checksum is checked only if it is returned, and a key that has left its range is not.
- **Fix:** The head counts the keys of each kind but receipts, which their day numbers. A writer checks the counts before it takes over, and each later read against the keys that it knows. On a mismatch it reads another member, or refuses to serve. See [evidence](../evidence.md).
- **Cost:** One optional field in the head. A new coordinator reads the counted keys once more, and the whole catalog if an earlier release wrote the head. A damaged SQLite catalog stops the cluster until it is restored.
- **Test:** `test_a_catalog_that_has_lost_a_record_does_not_serve` and `test_a_copy_of_the_catalog_that_lacks_a_day_is_passed_over`, in `tests/placement/test_evidence.py`.
