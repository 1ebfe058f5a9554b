# P442: Two swapped packets in a restarted writer's overlap get a whole file refused

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Two tcpdumps with the same options overlapped on loopback, while three cores sent 2,400 to 9,000 packets a second. Neither dropped a packet, but 2 to 205 of the common ones were in another order. `build` refused a whole file in all six runs. With one sending core, all three runs were right. No other interface was tried. Release 0.7.0 refuses the file too.
- **Promise:** A restarted writer's overlap counts once, and costs no file (J314, T429). docs/captures.md does ask for one run, but doesn't name another order among the causes of a refusal after a restart.
- **Cause:** Two cores seem to reach the two capture sockets in different orders. `alignment` and `Matching.goes_on` in `plan/matching.py` compare the packets place by place.
- **Fix:** Packets are paired one to one in any order, and a few may have no pair: see [overlapping files](../overlapping-files.md#real-writers). The script that showed it was not run again, but 60 other runs of real tcpdumps counted exactly.
- **Cost:** Two interfaces of one tap that differ in under about 3% of their frames pass for two writers, unless `--separate` is given. Unless the two writers have the very same stamps, identical frames within 10 ms can't be told apart: if each writer drops another one, the files are those of two writers that stamped one packet apart. Their count is then off by as many, where the file used to be refused. The same goes for such a frame that changes places across the overlap's edge.
- **Test:** `tests/client/test_real_writers.py`. The flood's case is its expected failure.
- **Ended** by [the rule that counts records](../counting-records.md). `tests/client/test_scenes.py` and `test_copies_and_merges.py` replace its test.
