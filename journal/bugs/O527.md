# O527: An archive's version from before a take-back lacks a later withdrawal

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It is a variant of [O504](O504.md). Release 0.7.0 told no older version of a withdrawal.
- **How it showed:** A day expires, is taken back and gains a file. East's sign-off is withdrawn, and `archive --to` runs. With `--version 1`, the cluster says "no sign-off from east". The archive has that version only under `ARCHIVE#LIFE`, and says nothing. One stray time now causes such a take-back.
- **Promise:** docs/caveats.md says that a reader is told if any tap has withdrawn its sign-off.
- **Cause:** `Archive.manifest` in `archive/reading.py` takes later withdrawals only from the version's own life.
- **Fix:** A version also gets the withdrawals of the same cluster's lives that have gone on from it.
- **Cost:** Its reader reads the newest entry of each other life.
- **Test:** `test_a_later_lifes_withdrawal_reaches_the_first_also_if_the_site_goes_back` in `tests/site/test_expired_days.py`.
