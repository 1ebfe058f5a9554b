# V1007: One day's drops were told on every later day

- **Found by** an independent tester.
- **How it showed:** A writer dropped 10 packets on its first day. The third was told of "up to 10", or of "at least 10" if the statistics gave no start.
- **Cause:** Each day measured its counts from nothing.
- **Fix:** A day gets each counter's last reading before its midnight, whichever day's file comes first. See [stated-drops.md](../stated-drops.md#one-rule).
- **What can't be fixed:** Without a start, files that each say 10 have the same bytes whether the count runs on or begins anew. So they are told as "up to". The tester's script asks for silence there. A copy that allows "up to", and no "at least", passes.
- **Cost:** A tap's first such file of a day has the coordinator load the day before's receipts. Appends that state drops are judged one by one.
- **Test:** `test_a_running_count_is_told_only_on_the_day_of_its_rise` in `tests/analysis/test_drops.py`.
