# J18: a rebuild starts from nothing under each new coordinator

Status: open. Rank 3, hang.

- **Found by** a review of the project's own records.
- **How it showed:** A full day's rebuild deposed one coordinator after another on 28 machines. What deposed them was mended before, but only in simulation.
- **Cause:** A rebuild is one round, and its leaves belong to an id that the next coordinator aborts.
- **Fix:** None was made. Committing it in steps needs a second, hidden line of snapshots in the day's record, which pruning, audits and restores would all have to know. No answer is wrong meanwhile, and the version before stays.
- **Cost:** A rebuild ends only under a coordinator that outlasts it.
- **Test:** `test_a_rebuild_ends_though_no_coordinator_lasts_as_long_as_it_takes`, in `tests/placement/test_long_files.py`. It is an expected failure.
