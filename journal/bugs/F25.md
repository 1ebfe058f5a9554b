# F25: a count of lines took in whatever timers fired meanwhile

Status: fixed, in the test.

- **Found by** a full run of CI. In `test_ten_times_as_many_receipts_cost_an_offer_no_more[a long file-files]` in `tests/plan/test_guard_pages.py`, one offer took 10,217 lines, where the usual ones take 3,804 and the limit was 9,062. It had passed in the two runs before.
- **Cause:** An offer lets the loop turn once it has taken some real time. The test counted every line of the thread until the offer ended, so also those of the catalog's and the journal's timers. With forced stalls, idle commits raised an offer to 6,532 lines. The 10,217 were not reproduced, so which timers made them is not known.
- **Fix:** This test and `test_a_quiet_writers_append_costs_no_more_for_the_busy_ones_earlier_appends` run on virtual time. Their workloads and limits are as before. Under three kinds of forced stall, the first test's offers now took the same 738,549 lines each time. On the real clock they took from 733,317 to 962,644.

Somebody who didn't write the change has read it, and found the test as strict. The same lines are counted against the same limits.
