# O751: Messages advise deleting a day whose packets are whole

- **Found by** a developer, by reading. The tests then showed it on a real node and in the simulation.
- **How it showed:** A day had lost only a blob of its bytes and services, and so had its archive. `archive --from` failed, and advised `delete DAY` "to have an older version instead". That deletes the whole matrix of packets, and the damaged entry can't be taken back afterwards. The advice was the same for lost packets, even if the archive had no whole version.
- **Cause:** `Originals` wrote the advice, but knows neither what a blob is part of nor what else the archive has.
- **Fix:** `_mend` words the failure. For lost bytes it names `delete DAY --captures`. It names `delete DAY` only if packets are known to be lost and it has just read a whole entry back, and says that later files go too.
- **The same mistake:** A drain that waited for a lost capture or lost bytes of a published day also advised `delete DAY`. It now names the step that gives up the least. `salvage` advised `--give-up` without saying that it deletes the whole day.
- **Cost:** A mending that fails for lost packets reads the archive's newest version once.
- **Tests:** `test_a_failed_mending_advises_no_deletion_that_gains_nothing` in `tests/site/test_archive_damage.py`, and `test_a_drain_advises_no_deletion_of_a_whole_matrix` in `tests/placement/test_reports.py`. All five cases fail without the fix.
