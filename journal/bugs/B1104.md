# B1104: one 404 or one stale listing made thinning delete a day's receipts

- **Found by:** a tester of the operator's tools, before 0.11.0.
- **Showed:** The run said "thinned", and `taps` and `verify` then failed for good.
- **Cause:** The blobs to keep came from a fresh listing, and a record that wasn't found was taken to name none.
- **Fix:** A run always keeps its own new entry, and a thinned entry must be read whole. Any other record counts as gone only if the listing lacks it too. Otherwise the day fails, and the next run finishes it.
- **Test:** `test_thinning_deletes_nothing_that_the_new_entry_needs` and `test_nor_does_a_removal_take_what_another_site_shares`, in `tests/site/test_policy_and_lives.py`.
