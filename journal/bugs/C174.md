# C174: `delete --give-up` deleted a day that a file sent again had just healed

- **Found by** the simulation, at seed 15 of the tier `losses`, once other changes had shifted its schedule.
- **How it showed:** The give-up asked the nodes for the leaves of a lost capture, and one was slow to answer. Meanwhile the file was sent again and acknowledged. Two seconds later the day was deleted, with three acknowledged captures.
- **Cause:** After its waits, the give-up checked only that the day's record was unchanged. A file that is sent again doesn't change it, and nor does a node that comes back.
- **Fix:** The whole judgement is repeated after the last wait, in the same step as the deletion.
- **Cost:** None.
- **Test:** `test_a_day_is_not_given_up_if_a_resend_heals_it_while_the_nodes_are_asked_for_its_leaves`, in `tests/simulation/test_present_state.py`. It was shown only in the simulation.
