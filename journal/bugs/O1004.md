# O1004: nobody named a refused day that the cluster no longer had

- **Found by:** a tester of 0.10.0.
- **Showed:** A day had two lives and was deleted from the cluster. Its readers were refused, while runs and `health` said nothing.
- **Cause:** A run visited only the days that the cluster had.
- **Fix:** Every run judges each day that has several lives or a verdict, whichever days it names.
- **Test:** `test_each_run_and_health_name_a_refused_day_that_the_cluster_no_longer_has`, in `tests/site/test_deleting.py`. The copy of the find's script passes `--unarchived`.
