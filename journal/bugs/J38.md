# J38: a missed limit for redundancy was met with a quicker probe

- **Found by** a review of the project's own records.
- **How it showed:** `upkeep` confirmed redundancy 31 s after its limit of 40 s, at a load average of 134. The probe was made quicker, and the next run passed under less load.
- **Cause:** Probably the probe, which read every page of every day twice. The last repair was logged 20 s before the wait began. That run can't be repeated, so this is not proven.
- **Verdict:** The change was fair, and stays. The probe keeps only a snapshot's list of blobs, which never changes. It still asks for the newest snapshot and looks at the disks each time, and the limit is the same. So a late repair still fails.
- **Test:** The `upkeep` scenario of `tests/faults`. [The fault runs](../fault-runs.md) have its results.
