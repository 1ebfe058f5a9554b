# J45: the run of 1,000 faults was not repeated on this design

Status: open. It is a missing check, and no bug is known from it.

- **Found by** a review of the project's own records.
- **How it showed:** Each release from 0.2.0 to 0.4.0 had such a run. The last mixed run of 0.5.0 had 112 faults, and its last two changes to the source came after nearly all runs on real processes.
- **Cause:** The run is too long for CI, so it is made by hand.
- **Fix:** None. No such run of 0.6.0 is recorded in [the fault runs](../fault-runs.md).
- **Test:** The run itself is the test. [The fault checks](../fault-checks.md) say how to start one.
