# F12: a simulation ran out of time on an overloaded machine

- **Found by** a full run of CI beside other work, with a load of 170 on 32 cores. `test_any_history_of_a_set_of_captures_gives_its_matrix[batches-0]` in `tests/simulation/test_schedules.py` passed the limit of 600 s.
- **Cause:** It was starved. CI runs the simulations at a low priority, and this one needs 165 s of a core. It has not become slower: six of its seeds took 59 s of CPU before this release's fixes, and 62 s after.
- **Fix:** None. Its seeds pass, and CI by itself makes a load of 20 to 40.
