# O506: `build --out` takes an archive's folder, and hides all its days

- **Found by** an independent tester of the operator's tools. Release 0.7.0 has it too.
- **How it showed:** A day has expired, so the cluster refuses its late file. `build FILE --out ARCHIVE` exits 0. The archive's readers then get only that file's 300 packets, in place of 3,000, with no caveat, and its other days have "no captures". `verify` and `archive --check` both pass. By the code, days go on expiring into it. Removing the build's files by hand undoes it.
- **Promise:** docs/archive.md says that `--store` takes an archive's address, and that readers get the life with the most packets.
- **Cause:** `build` in `build.py` refuses a cluster's folder, but not an archive's. `analysis/store.py` takes any folder with a catalog file for a `build` folder.
- **Suggested fix:** Have `build` refuse an archive's folder, and `archive --to` a `build` folder.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o506_a_build_into_an_archive_hides_its_days.py`.
