# O53: on the disks of 0.4.0, a restore deletes a whole matrix of which one tile is lost

Status: open. Rank 2, loss.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** Neither a restore nor the migration deletes anything that it can't read or explain, and data that was already lost is reported like any loss.
- **How it shows:** A published day of 0.4.0 has no captures left, and has lost the tile of one hour. The catalog is lost before the migration, and restored from a fresh backup, with no `--without`. The day then "is not published", and its other 24 tiles are deleted within seconds. If the catalog isn't lost, the same day keeps them, and its whole sum can be read.
- **Cause:** `recovered_day` takes a manifest only if every tile is on the disks, even if the backup names it and the captures are gone. Nothing spares the blobs of one that it passes over.
- **Suggested fix:** Keep the newest published manifest, with its lost tiles, unless the day can be added up again. Spare the owner of any published manifest that is passed over.
- **Script:** `tests/finds/operator/o53_one_lost_tile_costs_a_whole_day.py`
