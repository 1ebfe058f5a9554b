# A1105: nothing could call an open day's retraction off

Status: fixed.

- **Found by** a tester of `retract`, before its release.
- **How it showed:** A day had lost a capture whose packets its snapshot had. After another file's retraction it could never be published.
- **Cause:** Only a published day lost its `retracting` mark when the work was called off.
- **Fix:** An undo that leaves nothing to retract calls the work off, and so does `salvage`. The waiting command is told. A retraction that stands still waits for three copies, since it replaces the day's receipts.
- **Test:** `test_one_that_an_open_day_cannot_finish_can_be_called_off_and_its_caller_is_told`, in `tests/simulation/test_retractions.py`.
