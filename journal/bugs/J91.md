# J91: after a find of damage, the pass over the disk waited for every close

- **Found by** the long fault run, at seed 302.
- **How it showed:** Bits were flipped in many of a node's blobs. It found about five a second, and was still finding them 180 s later. Each find owes an audit, so no day counted as audited meanwhile.
- **Cause:** A damaged copy counts as sound until it is read, so the quick pass is part of the repair. Yet it waited up to 30 s for a close before each blob, like the routine scrub, and a publication was being asked for during 40% of that time. With closes that never end, it read two blobs a minute. It also slept for a blob's whole share of time on top of the read, so a busy machine fell well short of its rate.
- **Fix:** The quick pass waits for no close, and a find ends a routine pass's wait. A read's time counts towards the rate. With nine nodes on three cores, the damage was gone after 40 ms for each blob on the disk, and not 53 ms. The rate allows 26 ms. That is one run of each.
- **Cost:** A node that has found damage goes on reading during a close, at the rate that its repairs have then. The routine scrub went on waiting until [C191](C191.md).
- **Test:** `test_closes_that_never_end_hide_no_damage_after_a_find` and `test_the_pass_after_a_find_counts_its_reads_towards_its_rate` in `tests/placement/test_repair_pace.py`.
