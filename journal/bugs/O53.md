# O53: on the disks of 0.4.0, a restore deletes a whole matrix of which one tile is lost

- **Found by** an independent tester of restores and upgrades.
- **Promise:** Neither a restore nor the migration deletes anything that it can't read or explain, and data that was already lost is reported like any loss.
- **How it showed:** A published day of 0.4.0 has no captures left, and has lost the tile of one hour. The catalog is lost before the migration, and restored from a fresh backup, with no `--without`. The day then "is not published", and its other 24 tiles are deleted within seconds. If the catalog isn't lost, the same day keeps them, and its whole sum can be read.
- **Cause:** `recovered_day` takes a manifest only if every tile is on the disks, even if the backup names it and the captures are gone. Nothing spares the blobs of one that it passes over.
- **Fix:** The version that has most of the expired captures stands, whole or not, and its lost blobs are reported like any loss. One that isn't whole is passed over only if all its captures are kept, or a whole one has the same expired ones. Unless a whole version has every expired capture, all the day's old tiles are spared. If a manifest's list of receipts is lost, the archive's order stands in for it.
- **Cost:** The spared tiles take room until `hypersum discard`. If the manifest itself is lost and no backup names it, the tiles are kept but can't be read, and the day waits for its captures.
- **Test:** `test_a_matrix_that_has_lost_a_blob_keeps_the_others_if_its_captures_are_gone` in `tests/releases/test_lost_catalogs.py`. The tester's script passes unchanged.

A day whose manifest has lost every copy is reported: its status names the captures that it needs, and its tiles are listed as unexplained. That they can't be read is the cost of that loss, so it has no expected failure.
