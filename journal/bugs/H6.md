# H6: `status --windows` called files published that were in no version

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** The day was deleted and sent anew between two of the command's requests, and the report joined the old cutoffs to the new receipts.
- **Cause:** A deletion starts the numbers of receipts again, and no reply said which life of the day it was of.
- **Fix:** A day's status and each listed receipt have a `life`. A later page names the life of the first, and the listing and the report start again if it has changed.
- **Cost:** One more call for each report.
- **Test:** `test_progress_is_of_one_life_of_the_day`, in `tests/calls/test_outcomes.py`.
