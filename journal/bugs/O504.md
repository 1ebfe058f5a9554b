# O504: An archive's readers of an older version aren't told of a later withdrawal

- **Found by** an independent tester of the operator's tools. Release 0.7.0 has it too.
- **How it showed:** Versions 1 and 2 are archived. East's sign-off is withdrawn, and `archive --to` runs again. With `--version 1`, the cluster says "no sign-off from east", and the archive says nothing. By the code, a restore's doubt and `--silence 0` don't reach that version either.
- **Promise:** docs/caveats.md says that a reader is told if any tap has withdrawn its sign-off, and docs/archive.md that every question works as on a cluster.
- **Cause:** `Archive.manifest` in `archive/reading.py` takes the caveats only from the entry of the version that was asked for. A run writes only the newest version's.
- **Fix:** An older version gets the doubt and the silences of its life's newest entry, and each withdrawal that its own entry doesn't know. Entries now also keep the id of a withdrawal that has `ended`, since a later sign-off may vouch for more files.
- **Cost:** One more entry is read with `--version`.
- **Test:** `test_an_archives_older_version_has_the_later_withdrawals` in `tests/site/test_expired_days.py`.
