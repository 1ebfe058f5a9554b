# U1008: A file's hourly statistics didn't place its drops

- **Found by** an independent tester.
- **How it showed:** A day whose statistics all said 0 "may be incomplete", and the day with the drops had only "up to".
- **Cause:** Only a writer's largest statement was kept.
- **Fix:** Each hour's first and last are kept.
- **Test:** `test_a_files_hourly_statistics_place_its_drops` in `tests/analysis/test_drops.py`.
