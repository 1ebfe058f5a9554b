# C306: A take-back in the lost history makes a restore drop the old catalog's matrix

- **Found by** an independent tester of the core.
- **How it showed:** Both histories took a day back, and one added a file whose capture expired. The restore kept the other, with 200 of 1,000 packets.
- **Cause:** A take-back counted as letting captures go, so each side's matrix seemed to be the only one with some capture.
- **Fix:** What both sides took back from one entry doesn't count so.
- **Cost:** None.
- **Test:** `test_a_matrix_that_has_gone_on_from_an_entry_outweighs_that_entry_taken_back` in `tests/records/test_merged_expiry.py`.
