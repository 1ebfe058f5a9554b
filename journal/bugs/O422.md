# O422: Once a late file is published, a lost tile isn't mended, and the advice is to delete the day

- **Found by** an independent tester of the fixes to the archive and a day's life.
- **How it showed:** Version 1 was archived and its captures went. A late file made version 2, and a tile that both share was lost. `archive --from` failed and named only `hypersum delete DAY`, which would have dropped the late file. A day that had been mended and lost tiles again before the next run got the same refusal. The fix of [O403](O403.md) had left this.
- **Cause:** Mending looked for an entry of the newest version, and not for the blobs that were lost.
- **Fix:** Without such an entry, it follows the cluster's own manifest and reads each blob from the archive, or else from the cluster (`archive/originals.py`). A copy's name ends in a hash of the blob's first name, so a tile is found after any number of take-backs. A mended day remembers the manifests that it equals, so it can lose its own too.
- **Cost:** Longer names for blobs that were taken back, and up to 17 digests in a mended day's record.
- **The rest:** Lists of tiles are written anew in a take-back, so no archive has them until the next run. A lost one is now made again from the archived record that has the same first blob, period and band.
- **Test:** `test_a_later_version_is_mended_with_the_tiles_of_an_earlier_one` and `test_a_mended_day_is_mended_again_even_if_it_loses_its_manifest`, in `tests/site/test_archive_damage.py`.
- **Test of the rest:** `test_a_day_that_came_back_and_gained_a_file_is_mended_if_it_loses_a_list_of_tiles`, in the same file.
