# O408: A restore undoes the `tap add --silence 0` of an old catalog, so gaps are hidden again

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A tap has `--silence 24h`. The catalog goes back and serves, and acknowledges `tap add east --silence 0`. Readers are now told that a day lacks 23 hours. The newer disks return, and `cluster restore` succeeds. The silence is back, and that day has no caveat.
- **Promise:** docs/recovery.md says that every acknowledged tap comes back as it was, and that a restore adds what the old catalog has done. docs/caveats.md says that `--silence 0` undoes a silence.
- **Cause:** `_taps_set` and `merge` in `control/restore/merge_histories.py` carry over only `listed`. The rest of a tap's record is the first history's.
- **Fix:** A silence that either history has changed stands, and of two the shorter.
- **Cost:** None.
- **Test:** `test_a_silence_that_either_history_has_set_stands_and_of_two_the_shorter` in `tests/simulation/test_restored_taps.py`.
