# R1201: a fault could have a band attempt nearly every task twice

- **Found by** a run on 2,000 nodes at `4a62e145`, with the coordinator and 1% of the nodes killed. No release had it in this form.
- **How it showed:** One band made 1,986 attempts at 1,008 tasks, and the round took 8.1 s. The answers were right.
- **Cause:** The traces were lost, and the code had three. A level's quickest tasks set its median. An owner that had asked for a partial too soon was believed that it was lost. And after a gatherer's second attempt, owners that gained nothing were called too.
- **Fix:** The median counts once half of a level has ended, such an owner asks again, and a second attempt holds its partial as the first does. [faults-at-the-peak](../faults-at-the-peak.md) has the figures.
- **Tests:** `tests/rounds/test_held_partials.py`, and `test_a_levels_quickest_tasks_do_not_make_all_the_others_look_slow` in `tests/rounds/test_absent_workers.py`.
