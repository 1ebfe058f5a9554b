# J471: a stray time makes a file dearer to judge beside unlisted taps

- **Found by** [a backlog on 240 starved nodes](../cost-of-0.8.md).
- **How it showed:** Once the day had 1,100 files, the cluster took under one more each second on average, and under two towards the end. It took about four a second once the taps were listed. No count was wrong.
- **Cause, in part:** `plan/screening.py` sets many receipts aside at once, but only those that add all of their file's packets to the day. A file with a stray in another day, or with an overlap left out, is compared one by one with each file of its time from every unlisted tap. Those comparisons were a third of the coordinator's profile. What mending that alone would gain wasn't measured, and a run with listed taps crawled after its kills too.
- **Fix:** Screening goes by a file's own time and its first tracer, as the comparisons do. The crawl had [other causes](../overload.md#restarted-writers-on-240-nodes) too. A stray is still compared one by one with the files that cover its second.
- **Files with hundreds of days** were judged in one turn of the coordinator's loop. The eighth such file held it for half a second, which under load cost a term. Each day has its own receipts, so each must still be judged. But the coordinator now rests after each 20 ms, while other offers wait their turn. If one of the days changes meanwhile, the file is judged afresh, in steps four times as long. The cache that had shortened the stall is gone.
- A file that asks for room is judged again only when its days have changed.
- **Cost:** Such a file takes over twice as long to judge, and its work still grows with files times days.
- **Test:** `tests/client/test_screening_strays.py`, `tests/client/test_hundreds_of_days.py` and `tests/placement/test_room_unused.py`.
