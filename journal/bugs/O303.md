# O303: `archive --check` reads nothing of the days whose last copy the archive is

- **Found by** an independent tester of the operator's tools.
- **How it showed:** A tile of an expired day was removed, and `--check` exited 0.
- **Cause:** `copy_days` returned for an expired day once it saw the entry's name, and never looked at days that the cluster didn't know.
- **Fix:** `Archive.read_back` reads each standing entry of the range, whatever the cluster has.
- **Cost:** `all --check` reads the whole archive's newest versions. Older versions are read only by `verify --version`.
- **Test:** `test_a_check_reads_the_days_that_only_the_archive_has` in `tests/site/test_archive_damage.py`.
