# O121: a restore undoes `delete --captures`, if the old catalog has replaced the day's version

- **Found by** an independent tester of restores. The fix of [O95](O95.md) brought it in, and it mirrors [O87](O87.md).
- **Promise:** After a restore every acknowledged deletion "comes back as it was" (docs/operations.md).
- **How it showed:** A day is published before the histories part. The lost history acknowledges `delete DAY --captures`. The old catalog publishes a late file, and after `keep_versions_s` drops the first version. After "Restored.", the deleted capture is kept again, and nothing says so.
- **Cause:** The old catalog's day stands, by `_Version.succeeds` in `control/merging.py`. `_merge_day` carries another history's `expired` over only if both end with the same matrix, though these receipts are from before the parting and the matrix that stands covers them.
- **Fix:** Captures that all the histories once had, and that one of them has let go, count as expired if the publication that stands covers them.
- **Cost:** They stay kept if that publication hasn't had all its copies, or if the journal no longer shows that both histories had them.
- **Test:** `test_deleted_captures_stay_so_though_the_old_catalogs_later_version_stands`, in `tests/simulation/test_restored_expiry.py`. The tester's script passes.
