# O422: Once a late file is published, a lost tile isn't mended, and the advice is to delete the day

- **Found by** an independent tester of the fixes to the archive and a day's life.
- **How it showed:** Version 1 is archived and its captures go. A late file makes version 2, and a tile that both versions share is lost. The archive has that tile, but `archive --from` fails and names only `hypersum delete DAY`, which would drop the acknowledged late file. `archive --to` and then `--from` mends the day and loses nothing, but no message says so. A day that was mended and loses tiles again before the next run gets the same refusal, though the archive has its very matrix.
- **Promise:** `--from` mends a day that has lost tiles, and keeps later captures (docs/archive.md). The manual limits that to the same version, so this is what the fix of [O403](O403.md) left. The deletion that it calls necessary isn't.
- **Cause:** `_mend` in `archive/taking_back.py` looks for an entry of the newest version, and not for the blobs that are lost.
- **Suggested fix:** Mend from the cluster's own manifest, reading each blob from the cluster or else from the archive. Remember which entry a mended version equals.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o422_published_late_file_blocks_mending.py`.
