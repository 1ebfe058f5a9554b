# O506: `build --out` takes an archive's folder, and hides all its days

- **Found by** an independent tester of the operator's tools. Release 0.7.0 has it too.
- **How it showed:** A day has expired, so the cluster refuses its late file. `build FILE --out ARCHIVE` exits 0. The archive's readers then get only that file's 300 packets, in place of 3,000, with no caveat, and its other days have "no captures". `verify` and `archive --check` both pass. By the code, days go on expiring into it. Removing the build's files by hand undoes it.
- **Promise:** docs/archive.md says that `--store` takes an archive's address, and that readers get the life with the most packets.
- **Cause:** `build` in `build.py` refuses a cluster's folder, but not an archive's. `analysis/store.py` takes any folder with a catalog file for a `build` folder.
- **Fix:** `build` refuses a folder with entries, and `archive --to` one with a catalog. So a folder that is mixed already takes no more days, and each run says why.
- **Cost:** None.
- **Test:** `test_a_build_and_an_archive_share_no_folder` in `tests/site/test_expired_days.py`.
