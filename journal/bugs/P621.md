# P621: A restart's short overlap across a rotation gets the new writer's file refused

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** A second `tcpdump -G 10` was started three packets before the first one rotated, and the first was stopped five packets after. The files were sent in the order in which they were closed. The new writer's first file was refused, also when it was sent again, and the day had 35 of 50 packets. Two more such restarts and one of `dumpcap -b duration:10` went the same way. Where the samples miss the common packets, they count twice instead. The script's day has 604 of 1,197. The code before [telling writers apart](../telling-writers-apart.md) was exact, and release 0.7.0 refuses such files too.
- **Promise:** Overlapping files count once in whatever order they come, and always if the run goes on in the file before or after (docs/captures.md).
- **Cause:** `_File.goes_on_beside` in `plan/writers.py` takes a neighbour that has not been joined yet for one with other packets. So each of the old writer's two files makes the other's run `BESIDE`, and neither has the eight frames that this needs.
- **Fix:** A neighbour is no sign of other packets if the readings of this upload have matched all its parts in the common time. The other pair is then read again, as a restart.
- **Cost:** One more reading of such files. Two links that have only common frames from one's rotation, through the other's, to its next now pass for a restart.
- **Test:** `test_a_short_overlap_may_cross_a_rotation` in `tests/client/test_rotating_writers.py`.
