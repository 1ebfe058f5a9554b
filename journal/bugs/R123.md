# R123: `hunt` forgets a dead tap on its second day

- **Found by** an independent tester of the readers.
- **How it showed:** Of three taps that no list names, one stops for good. `hunt` of its first dead day reports it, and `hunt` of the second has no finding or note of it, nor has `taps` a row. `hunt --tap` still reports it, and not as recurring. The manual says that a tap is reported if it is absent, and that a lasting fall is reported until the baseline has no day from before it. Whoever doesn't hunt the first day never hears of it.
- **Cause:** `quiet_taps` in `analysis/hunt/findings.py` drops, on purpose, each tap that the latest earlier day lacks, and the manual doesn't say so. With `--tap`, the dead days have too little traffic for a baseline, so the latest earlier day is one on which the tap lived.
- **Fix:** Every tap of the baseline's days is watched, and one that a whole day lacks is reported however little it used to see. The finding is recurring if the latest earlier day lacks the tap too.
- **Cost:** A tap that was retired is reported, below all new findings, until the baseline has no day of it.
- **Test:** `test_a_dead_tap_is_reported_until_the_baseline_has_no_day_of_it` in `tests/analysis/test_dead_tap.py`.
