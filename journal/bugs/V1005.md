# V1005: many lost captures stalled the coordinator

Status: fixed.

- **Found by** a review of 0.10.0.
- **How it showed:** With 8,640 captures lost, a rebuild had steps of 14 and 17 s.
- **Cause:** `is_lost` made the set of all lost stripes for each receipt that was asked about. Each status also went through all the day's receipts.
- **Fix:** The set is made once for each audit's findings. What a day still needs of it is kept until the findings or the receipts change.
- **Test:** `test_asking_what_is_lost_goes_through_neither_the_losses_nor_the_receipts_again`, in `tests/simulation/test_contained_faults.py`.
