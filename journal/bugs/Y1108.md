# Y1108: a stale archive undid the home's withdrawal

- **Found by:** a tester of the new `delete`, before its release.
- **Showed:** A new site took the day from a second archive that had not heard of the deletion. Its first run made the home serve that manifest again.
- **Cause:** A new life stood whatever had been said of its origin.
- **Fix:** An archive refuses a new life whose origin it has set aside as wrong, unless the operator named or chose that.
- **Test:** `test_a_deleted_day_that_comes_back_from_a_stale_archive_does_not_win`, in `tests/site/test_replaced_days.py`.
