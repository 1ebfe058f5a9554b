# J18: a rebuild started from nothing under each new coordinator

- **Found by** a review of the project's own records.
- **How it showed:** A full day's rebuild deposed one coordinator after another on 28 machines, and so never ended. What deposed them was mended before, but only in simulation.
- **Cause:** A rebuild was one round, and its leaves and tiles belonged to an id that the next coordinator aborts.
- **Fix:** A coordinator that inherits a rebuild goes on in steps, which it commits to a draft that no reader sees ([rebuild-steps](../rebuild-steps.md), which also has the limits). The version before stays whole until the last step.
- **Cost:** Two optional fields in a day's record. A rebuild that isn't interrupted is one round as before, with one more write of that record. One that is takes more rounds. That wasn't measured at scale.
- **Test:** `test_a_rebuild_ends_though_no_coordinator_lasts_as_long_as_it_takes`, in `tests/placement/test_long_files.py`, `tests/simulation/test_drafts.py`, and the simulation's tier `drafts`.
