# O507: A new cluster refuses to withdraw a sign-off that came from the archive

- **Found by** an independent tester of the operator's tools. Release 0.7.0 has it too.
- **How it showed:** A new cluster takes back a day that east has signed off. `tap withdraw east DAY` fails with "there is no tap 'east'". It works once east has been listed, which makes every open day wait for east until it is retired.
- **Promise:** docs/archive.md says that a day brings its sign-offs with it, and docs/commands.md that `tap withdraw` withdraws one.
- **Cause:** `Days.withdraw_sign_off` in `control/calls/days.py` looks for the name only among the cluster's taps.
- **Fix:** The day's own taps count too.
- **Cost:** None.
- **Test:** `test_a_new_cluster_withdraws_a_sign_off_that_came_with_the_day` in `tests/site/test_expired_days.py`.
