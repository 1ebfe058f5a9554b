# C23: captures went for what an audit had seen of the version before

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A day was rebuilt with one of three nodes off. `delete --captures` succeeded, version 1 was dropped, and the loss of the two other disks took the day.
- **Cause:** An audit's note has a cutoff and no version.
- **Fix:** `delete --captures` goes by the present state, as in [O8](O8.md). A day without all its captures keeps the version before one of the same cutoff until that has all its copies.
- **Cost:** As for O8.
- **Test:** `test_captures_are_not_deleted_for_what_an_audit_saw_of_the_version_before`, in `tests/simulation/test_present_state.py`.
