# P701: A followed file that goes on past midnight gets a false gap after a pause

Status: ended in release 0.10.0 by [one span for each file](../file-spans.md). `test_a_link_that_comes_back_before_midnight_covers_its_time` now passes. What follows is of release 0.9.0.

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 doesn't have it, since it came with the fix of [T621](T621.md).
- **How it showed:** A watcher followed one file of two days, with a packet a second and no wrong time. The link was silent from 20:00 to 22:30 of the first day. Readers of that day were told that east has no file from 20:00 to 24:00, though the file was open throughout and its 5,400 packets after 22:30 were counted. The same file gave no gap when it was sent closed. It takes no fault.
- **Promise:** A gap is a stretch that the tap's files don't cover (docs/caveats.md). A followed file's times are judged as a whole file's are (docs/captures.md).
- **Cause:** `Receipt.covered_hours` judges each append by its file so far, and for good. After a clock hour with no packet, every append is stray until the new run has a tenth of the largest. If that happens only after midnight, no later append of the first day extends the file there. By reading, a whole day within such a run gets a gap of 24 hours and no sign-off.
- **Fix:** In a followed file, a run is real from 100 packets on, and so is an append's hour with eight packets in several seconds. So is an hour whose last packet is within five minutes of the time at which the cluster received it, which covers every live tap whose clock is right. Times in 1970-01-01 stay strays.
- **Cost:** So many wrong times in appends of their own pass for real, as in release 0.8.0.
- **Still open:** If fewer than that come between the pause and midnight, and are sent over five minutes from their times, as in a replay, the gap is still told. When they come they are just like strays, and undoing the fix of T621 would hide real gaps. What is left to try is that of [T703](T703.md).
- **Tests:** `test_a_link_that_comes_back_before_midnight_covers_its_time` in `tests/client/test_stray_times.py`. One case is expected to fail. `test_a_few_packets_that_are_sent_as_they_come_cover_their_time` shows the live case.
