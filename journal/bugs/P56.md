# P56: a lost last append stays a critical loss after its whole file has been sent again

- **Found by** an independent tester of the fixes to taps and captures.
- **How it showed:** A file's last append was lost, and the file was sent whole, as `health` advises. The day was published with every packet, and `rebuild` worked. `health` went on exiting 2, with "too few copies to restore" and the same advice. After the loss of a middle append it recovers.
- **Cause:** `lost` in `control/redundancy.py` finds lost receipts by `id`, and a file has the same one as its last append. So the sound file passes for lost too. `is_lost` and a salvage's `may_leave_out` go by that id as well.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/p56_lost_last_append_alarms_for_good.py`.
