# C202: with a low `scrub_bytes_per_s`, a find of damage starts no quick pass

- **Found by** an independent tester of the cluster's core.
- **Promise:** "A node that finds damage reads its whole disk at a quarter of" `repair_bytes_per_s` (docs/placement.md, CORE-9).
- **How it showed:** Nodes scrubbed at 1,000 bytes a second. Eight captures on one disk were damaged, and an audit found one of them. A minute later the other seven were still damaged, and `health` named no missing copy. At the default rate, all were made again in 8 s.
- **Cause:** `Repairer.scrub` sleeps for the next blob's whole share of time, and looks for a find only afterwards. For a piece of 16 MiB that is 8 s at the default rate, 3 minutes at 100 kB/s, and half a year at 1, which is the only way to switch the scrub off. It is no side effect of [C191](C191.md), though that gives operators a reason to lower the rate.
- **Fix:** The routine pass sleeps 2 s at a time, and ends at a find. The tester's script then had all copies made again in 9 s.
- **Cost:** None.
- **Test:** `test_a_find_does_not_wait_for_the_slow_scrubs_next_read`, in `tests/placement/test_repair_pace.py`.
