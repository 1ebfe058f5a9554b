# O50: after `restore --without`, a migrated day's matrix is deleted, though it was to stay

Status: open. Rank 2, loss.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** A restore deletes nothing that it can't explain. Its refusal says of days left with no record that "their data stays on the disks".
- **How it shows:** Three days of 0.4.0, whose captures are gone, are migrated. The catalog is lost, and so is the journal's batch for the second day. Two seconds after `restore --without 1`, every tile of that day is deleted. `health` reports no data that no day names.
- **Cause:** `Spared.keeping` lets a blob go once the catalog names any blob of the same owner. A round's owner has one day, but `Migration._owner` has all the days that a term migrated. So one day that keeps its record explains away all the others.
- **Suggested fix:** Have `Spared` note named owners by folder. An owner for each migrated day would not help the clusters that 0.5.0 has migrated.
- **Script:** `tests/finds/operator/o50_restore_deletes_a_migrated_matrix.py`
