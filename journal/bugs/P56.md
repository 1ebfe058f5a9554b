# P56: a lost last append stays a critical loss after its whole file has been sent again

- **Found by** an independent tester of the fixes to taps and captures.
- **How it showed:** A file's last append was lost, and the file was sent whole, as `health` advises. The day was published with every packet, and `rebuild` worked. `health` went on exiting 2, with "too few copies to restore" and the same advice. After the loss of a middle append it recovers.
- **Cause:** `lost` in `control/redundancy.py` found lost receipts by `id`, and a file has the same one as its last append. So the sound file passed for lost too. `is_lost` and a salvage's `may_leave_out` went by that id as well.
- **Fix:** A receipt is lost only if one of its own stripes is. Rounds name what they miss, and what a salvage may leave out, by key, which differs between a file and its append. `delete --give-up` goes by both.
- **Cost:** None.
- **Test:** `test_a_file_is_not_taken_for_its_lost_last_append`, in `tests/simulation/test_lost_appends.py`. It also has `salvage` and `--give-up` refused while the sound file can't be read. The tester's script passed unchanged.
