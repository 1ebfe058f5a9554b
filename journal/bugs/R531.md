# R531: Three small sweeps are four findings

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** A host tries 20 new inside addresses in each of the hours 2, 8 and 14. `hunt` lists the three sweeps, and a fourth scan with all three hours. That one takes the id with `-2`, which a follower has given to the sweep of hour 8, so the later ids all shift. Release 0.7.0 lists one finding.
- **Promise:** docs/hunting.md says that one incident is one finding, and that only what adds up over the rest of the day is one more.
- **Cause:** It came with the fix of [R505](R505.md). `_cut` in `analysis/hunt/stretches.py` cuts each rule's event by itself. The rule about new neighbours gives three, and the rule about new peers adds the same 60 up to one. `_by_time` in `incidents.py` joins that to none, since none has half of its hours.
- **Fix:** `_by_time` sets a sum of new peers against the sweeps' hours taken together, and joins it to each of them.
- **Cost:** If only the sum is news, each of its sweeps is listed.
- **Test:** `test_small_sweeps_are_not_listed_again_as_their_sum` in `tests/analysis/test_hunt_episodes.py`.
