# O85: a restore gives up a late file, though only the old catalog has let captures expire since they parted

- **Found by** an independent tester of restores and upgrades. It is a variant of [O57](O57.md).
- **Promise:** "If only the old catalog has let captures of a day expire, its matrix stands" (docs/operations.md). O57's fix says "since they parted".
- **How it showed:** A day's captures expire. Then the histories part, and each takes and publishes one late file. Only the old catalog lets its file expire. The restore fails, names that file, and offers only `--without`. The day then has 1,000 of 1,500 packets, and is marked. The old catalog's matrix and the other history's kept file would have given all 1,500.
- **Cause:** `_Version.is_unique` in `control/merging.py` asks `keeps_all`, which is also false for captures that expired before they parted. So `outweighs` takes the lost history's matrix for irreplaceable, though all that it has added is kept.
- **Fix:** A day records the commit in which its captures last expired. Only an expiry after the parting makes a matrix irreplaceable. One by an earlier release counts as before it, if both histories have that release's last commit.
- **Cost:** One optional field in a day's record.
- **Test:** `test_an_expiry_from_before_they_parted_makes_no_matrix_irreplaceable`, in `tests/simulation/test_restored_expiry.py`. The tester's script passes.
