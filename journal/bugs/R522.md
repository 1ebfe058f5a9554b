# R522: A steady flood that begins late in an hour is two findings

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** The same 300 sources send a host one packet a minute each, from 03:50 until 05:00. `hunt` lists two floods, for hour 3 and for hour 4, and both say only that it heard from 300 sources. By the code, any steady flood from a fixed set of sources does so if it begins after half past and lasts the next hour, and a follower raises two alerts. Release 0.7.0 lists one.
- **Promise:** docs/hunting.md says that one incident is one finding, whose `id` stays while it grows. It sets apart the hours with over twice the packets of a flood's widest, but hour 4 is as wide as any.
- **Cause:** It came with the fix of [R433](R433.md). `_by_weight` in `analysis/hunt/rules.py` takes the first of equally wide hours, and compares the packets of a part of an hour with those of a whole one.
- **Fix:** If the hour beside the widest is far heavier and has nine tenths of its sources, it speaks for both.
- **Cost:** A crowd that turns from probes to heavy traffic from one hour to the next is one finding, as in 0.7.0. It names the heavy hour.
- **Test:** `test_a_steady_flood_is_one_at_whatever_minute_it_begins` in `tests/analysis/test_hunt_episodes.py`.
