# G1302: a retracted file counted again, untold, if the other history let the day expire

Status: fixed.

- **Found by** an independent tester.
- **How it showed:** One history retracted a file, and the other let the version with it expire into the home. After the restore the cluster and the home both gave that version, with no caveat.
- **Cause:** An expiry counted as a deletion, so its history stood.
- **Fix:** The history that has made a version without the file stands, and the next run archives that. If the expired version is new too, it may have the only copy of a late file, so it stands and is marked as possibly incomplete. So it is if the retraction hadn't ended.
- **The same elsewhere:** A day that the old catalog had deleted and filled anew lost to the first history's expiry, and the restore asked for `--without`. It now stands in either order. A mere late file still doesn't, since the matrix that it adds to may have gone with the expiry.
- **Cost:** The expiry may have deleted some of the day's captures, which `health` then names. It has also dropped its notes of equal files, so one that only it acknowledged is left only in the archive's earlier version.
- **Test:** `test_it_outlasts_the_other_historys_expiry_of_the_day_or_readers_are_told` in `tests/simulation/test_retractions.py`.
