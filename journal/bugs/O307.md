# O307: Days expire into the empty mount point of an archive that is away

- **Found by** an independent tester of the operator's tools.
- **How it showed:** While the archive's disk was not mounted, a run copied a day into the mount point, let it expire and exited 0. With the disk back, neither the cluster nor the archive had the day.
- **Cause:** Any empty folder passed for a new archive, and any archive could take a last copy.
- **Fix:** Days expire only into the one archive that the cluster knows by id and place. That covers the first expiry, and a disk that goes during the run. The folders are synced first. See [archive-home](../archive-home.md).
- **Cost:** Some sites must run `--expire-here` once. A second archive lets no day expire.
- **Test:** `test_no_day_expires_into_the_mount_point_of_an_archive_that_is_away` in `tests/site/test_archive_home.py`. The next two tests there show the other cases.
