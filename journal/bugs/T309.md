# T309: A first packet in the last microseconds of 9999 kills the watcher

- **Found by** an independent tester of the taps.
- **How it showed:** `OverflowError`, at each start.
- **Cause:** `Sight.day` divided by a float, which rounded up into the year 10000.
- **Fix:** It divides whole numbers.
- **Cost:** None.
- **Test:** `test_a_first_packet_at_the_very_end_of_9999_stops_nothing` in `tests/client/test_stray_beginnings.py`.
