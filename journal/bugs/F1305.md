# F1305: A refilled day wasn't signed off if two appends had parted at midnight

Status: fixed for deletions from this release on.

- **Found by** an independent tester.
- **How it showed:** The day's only file came back whole, and the watcher said that files were lacking.
- **Cause:** The first append of the next day leaves a receipt without packets in the day before, which tells it how the file goes on. A deletion took the file to be as long as that receipt, and the tap counts only appends with packets of the day.
- **Fix:** A deletion passes over receipts that have no packet in the day.
- **Test:** `test_so_may_one_whose_appends_parted_at_midnight` in `tests/client/test_sign_off.py`.
