# Y1105: a run's advice withdrew the life that had been chosen

- **Found by:** a tester of the new `delete`, before its release.
- **Showed:** The operator chose the life that the cluster's had come from, and ran `delete --wrong` as advised. Both were withdrawn.
- **Cause:** A deletion also names the version that its day was taken back from, and overrides an earlier choice.
- **Fix:** It spares a life that was chosen in place of the deleted one, if their manifests differ.
- **Test:** `test_the_advice_for_a_life_that_was_passed_over_keeps_the_chosen_one`, in `tests/site/test_deleting.py`.
