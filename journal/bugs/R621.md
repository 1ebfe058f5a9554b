# R621: A flood loses the hours in which its victim answered

- **Found by** an independent tester of the fixes to the analysts' answers.
- **How it showed:** Twenty sources send a host 100,000 packets in hour 10, which it answers, and 14,000 in hour 11, which it doesn't. `hunt` lists a flood of 14,000 packets in hour 11, and 20 transfers. The fix of [R523](R523.md) caused it, so no release has it.
- **Cause:** `_is_reply` in `analysis/hunt/replies.py` called both directions of an hour a reply if neither had ten times the other's packets.
- **Fix:** Exactly one direction is the reply: what the host sent, unless that is over ten times what it got. The replies' hours stay as an event of their own, which the flood then explains, so it can still give their size.
- **An option that failed on paper:** Calling only the smaller direction a reply. Large replies would again take a burst of another hour along with them.
- **Cost:** None is known. Packets that the victim sends unasked in the hour after a flood are a change of their own.
- **Test:** `test_a_flood_keeps_the_hours_in_which_its_victim_still_answered` and the test after it in `tests/analysis/test_hunt_replies.py`.
