# H502: An overlap within one tick of a coarse clock still counts twice if some frames repeat

- **Found by** an independent tester of the core. It is a variant of [P421](P421.md). Release 0.7.0 has it too.
- **How it showed:** A tap's clock has whole seconds, and a restarted writer's file begins with the last 0.8 s of the one before. Behind a mirror that gives each packet twice, a cluster published 41,600 of 40,000 packets, with no message. With one flood frame for a third of the packets it published 20,800 of 20,000, though 533 of the common frames never repeat. Clocks of 1 and 10 ms showed it too. Without repeats the count is right.
- **Promise:** docs/captures.md asks only for "eight frames that don't repeat" in a run with one timestamp, and says that only such an overlap of under eight packets counts twice.
- **Cause:** `_is_telling` in `plan/matching.py` also wants three quarters of the frames around the run to be different. When that fails, `_collate` in `work/collating.py` returns at `first_us == last_us`, so the overlap is neither left out nor refused.
- **Fix:** A flood's frames are set aside, and the others must repeat no more around the run than within it. A rotation between a mirror's copies has each once in the run, and twice around it.
- **Cost:** None.
- **Test:** `test_an_overlap_within_one_tick_counts_once_though_frames_repeat` in `tests/client/test_real_writers.py`.
