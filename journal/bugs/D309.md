# D309: A file whose first time is 0 can go unsent and hold nothing

- **Found by** a review of the code.
- **How it showed:** In a test, its day was signed off. So it was if each file began with one filler of any other time, past or future.
- **Cause:** A capture was known by its first packet, and time 0 meant that it had none yet. An equal filler made a file pass for one that had been sent, and a debt began on the filler's day.
- **Fix:** `first_packets` passes over packets of second 0, and adds the identity after an early jump in time. See [what a watcher believes](../what-a-watcher-believes.md).
- **Cost:** A look at a changed file steps through up to 100 packets. A lost file whose filler is dated in the past, but not 0, holds all unsigned days since then.
- **Test:** `test_a_file_that_begins_like_a_sent_one_holds_its_day_if_it_goes_unsent` in `tests/client/test_stray_beginnings.py`.
