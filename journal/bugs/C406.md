# C406: `health` advises deleting a day that the cluster has just healed

- **Found by** an independent tester of the core.
- **How it showed:** A day whose first capture has expired gets a late file's version with one of three nodes off. The other two lose their disks, and the cluster makes the day again, as promised. `verify` passes, and every cell is right. For about 30 s from then on, with default settings, `health` exits 2, says that the day "has too few copies to restore" a manifest, and advises `hypersum delete` and a take-back if an archive has the last version. Nothing would refuse that deletion, by reading.
- **Promise:** docs/commands.md has `lost-data` name what is gone, and nothing is.
- **Cause:** `Redundancy.usage` in `control/audit/findings.py` joins the last audit's losses, which are of the replaced snapshot, with the day's new record. `can_be_remade` is false of that record just because it is sound again, so `needs_archive` turns true at the moment of healing. The next routine audit ends it.
- **Suggested fix:** Have the day audited at once when a round for damage has ended. Report no loss of a matrix, and no `audited`, for a day whose newest snapshot the audit hasn't read.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c406_health_advises_deleting_a_day_that_has_healed.py`.
