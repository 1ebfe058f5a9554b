# O57: a restore lost captures that only a side history's matrix had, and their day was stuck

- **Found by** an independent tester of the fix of O47.
- **How it showed:** An old catalog took a file, published it, and ran `delete --captures`. The restore printed "Restored.". The day lacked that file, took no later one, and stayed at a number that had stood for two matrices.
- **Cause:** The first history's matrix always stood, and the other's receipts were taken in without asking whether their bytes existed. The round that was to give the day a new number waited for those bytes too.
- **Fix:** If only the side history has let captures go since they parted, its matrix stands, and the other's captures are added to that. If both have, the restore names each expired capture that would add packets, and waits for `--without`, which marks the day and keeps the other matrix on the disks. A day that waits for any lost capture gets its new number first.
- **What can't be done:** Two such matrices can't be joined. Their sum has the shared captures twice, and those have expired on both sides, so nothing says what to subtract. If they share none the sum would be right, but a round adds only leaves, so that case is refused too.
- **Cost:** Where the side history's day stands, the lost history's receipts get new numbers, and its matrix is kept until `discard`.
- **Test:** The first four tests in `tests/simulation/test_restored_matrices.py`. In the tester's script both sides had let captures go, so the restore now names the file.
