# J45: the run of 1,000 faults was not repeated on this design

- **Found by** a review of the project's own records.
- **How it showed:** Each release from 0.2.0 to 0.4.0 had such a run. The last mixed run of 0.5.0 had 112 faults, and its last two changes to the source came after nearly all runs on real processes.
- **Cause:** The run is too long for CI, so it is made by hand.
- **Fix:** [A run of 1,003 faults](../fault-runs.md#1000-faults-on-060) passed at 57bde9b, and one of 504 at ad74c13. Neither had all of the last fixes. Before them, [two tries](../fault-runs.md#two-tries-at-1000-faults-on-060) on a busy machine failed, and so did [two more](../fault-runs.md#two-more-tries). The last found that repairs were too slow on busy nodes ([J90](J90.md), [J91](J91.md)). Those are fixed.
- **Test:** The run itself is the test. [The fault checks](../fault-checks.md) say how to start one.
