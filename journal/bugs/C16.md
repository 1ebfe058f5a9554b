# C16: one stray packet had a day published before it began

- **Found by** an independent tester of the cluster's core.
- **How it showed:** Ten packets from five days ahead made version 1 of that day. They expired, and the real day could not be rebuilt.
- **Cause:** A day was taken to end at most two days after its first file.
- **Fix:** No day falls due by the clock before its end. If one is published early on request, its captures stay for `keep_captures_s` after it begins.
- **Cost:** Stray days in the future stay until an operator publishes and deletes them.
- **Test:** `test_a_stray_packet_neither_publishes_a_day_before_it_ends_nor_costs_it_a_capture`, in `tests/placement/test_keeping.py`.
