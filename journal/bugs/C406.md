# C406: `health` advises deleting a day that the cluster has just healed

- **Found by** an independent tester of the core.
- **How it showed:** A day whose first capture has expired gets a late file's version with one of three nodes off. The other two lose their disks, and the cluster makes the day again, as promised. `verify` passes, and every cell is right. For about 30 s from then on, with default settings, `health` exits 2, says that the day "has too few copies to restore" a manifest, and advises `hypersum delete` and a take-back if an archive has the last version. Nothing would refuse that deletion, by reading.
- **Promise:** docs/commands.md has `lost-data` name what is gone, and nothing is.
- **Cause:** `Redundancy.usage` in `control/audit/findings.py` joins the last audit's losses, which are of the replaced snapshot, with the day's new record. `can_be_remade` is false of that record just because it is sound again, so `needs_archive` turns true at the moment of healing. The next routine audit ends it.
- **Fix:** A loss is noted with the snapshot that it was found in. Once the day has a newer one, it is audited at once. Until then `health` says `unchecked` for it, and reports no loss of its matrix.
- **Cost:** If the new snapshot lacks the same blob, `health` only warns until that audit has ended.
- **Test:** `test_a_matrix_that_has_been_made_again_is_not_called_lost` in `tests/simulation/test_lost_tiles.py`.
