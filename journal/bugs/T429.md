# T429: The overlap of two real tcpdumps is not left out, so a whole file is refused or its packets count twice

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** A second tcpdump started on loopback before the first was stopped. With 100 common packets, one whole file was refused, and 1,100 of 2,100 packets were counted. With 6, the day silently had 2,012 of 2,006. Under a watcher, with five such restarts, all of 16 taps were wrong: busy ones lacked over a fifth of their packets, and the quietest had about 30% too many. Release 0.7.0 refuses the file too. No other interface was tried.
- **Promise:** The fix of J301 and J314 says that a restarted writer's overlap counts once, and costs no file. docs/captures.md excepts a copy with slightly changed times, but here nothing was converted.
- **Cause:** The two files don't have the same times: about 40% of the common packets differed by 1 microsecond. Linux seems to read the clock anew for each capture socket, unless the packet has a stamp already. `_are_equal` in `plan/matching.py` asks for equal microseconds, so no run is found, and `are_shared` then refuses the file if it has eight such packets.
- **Fix:** A run's times may differ by a little: see [overlapping files](../overlapping-files.md). The script then gave 2,100 of 2,100 and 2,006 of 2,006 packets.
- **Cost:** Two interfaces of one tap that see just the same frames within 50 µs need `--separate`.
- **Test:** `test_each_writer_may_have_stamped_the_overlap_itself` in `tests/client/test_overlaps.py`.
