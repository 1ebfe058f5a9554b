# P161: the upgrade counts a packet twice in a day that 0.4.0 had once deleted

- **Found by** a developer, who tried what had been left of [P129](P129.md).
- **How it showed:** 0.4.0 deleted a day, and then took a file that crosses into it, at 110 and 200 packets. It published 151 and 49. The upgrade published the second day again, with 50.
- **Cause:** `_crosses_otherwise` in `work/migrating.py` didn't judge a second length in such a day, in case the deletion had taken the first one's receipt.
- **Fix:** That exception is gone. Release 0.4.0 refuses a longer file if a deletion has taken a part of the shorter one, so the day's receipts are whole.
- **Cost:** If a still earlier release left such a gap, the file keeps its old counts in that day, and readers of kept captures leave it out.
- **Test:** `test_such_a_packet_stays_out_of_a_day_that_had_been_deleted_before_its_file_came`, in `tests/releases/test_misdated.py`.
