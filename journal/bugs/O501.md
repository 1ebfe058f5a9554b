# O501: A run hides the bytes and services that only the archive still has

- **Found by** an independent tester of the operator's tools. Release 0.7.0 doesn't have it, since it couldn't give lost bytes up.
- **How it showed:** An archived day loses one tile of its bytes and services in the cluster. The operator runs `delete DAY --captures`, as `health` and docs/recovery.md advise. The next `archive --to` exits 0. From then on the archive says that the day "was archived without them", even with `--version`, though all their blobs are there. By the code, `--from` brings the day back without them too. Only removing the new entry by hand helps.
- **Promise:** docs/bytes.md says that bytes and services outlast the captures, and docs/archive.md that nothing in an archive is ever overwritten.
- **Cause:** `Archiving._held` gives `measured=None` once they are given up. `_copy` in `archive/copying.py` writes that as a newer entry of the same life and version, and `Archive._numbered` takes each version's last entry.
- **Fix:** A version without bytes keeps those of its life's last entry, if that has the same manifest.
- **Cost:** A run reads that entry once more.
- **Test:** `test_an_archive_keeps_the_bytes_that_the_cluster_gives_up` in `tests/site/test_archive_damage.py`.
