# J471: a stray time makes a file dearer to judge beside unlisted taps

Status: open. No fix was tried.

- **Found by** [a backlog on 240 starved nodes](../cost-of-0.8.md).
- **How it showed:** Once the day had 1,100 files, the cluster took under one more each second on average, and under two towards the end. It took about four a second once the taps were listed. No count was wrong.
- **Cause, in part:** `plan/screening.py` sets many receipts aside at once, but only those that add all of their file's packets to the day. A file with a stray in another day, or with an overlap left out, is compared one by one with each file of its time from every unlisted tap. Those comparisons were a third of the coordinator's profile. What mending that alone would gain wasn't measured, and a run with listed taps crawled after its kills too.
- **Test:** `tests/client/test_screening_strays.py`, which is expected to fail with a stray, and passes without.
