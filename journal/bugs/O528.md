# O528: A site that goes back to when a day had expired forgets a later life's withdrawal

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It is a variant of [O512](O512.md). Release 0.7.0 gave back no withdrawal.
- **How it showed:** A day expires and is taken back. East's sign-off is withdrawn, and that reaches the archive. The site goes back to disks on which the day has expired. Another tap signs it off, and `archive --to` exits 0. The archive's readers are now told of another life with as many packets, but not of east. `archive DAY --from ARCHIVE#LIFE`, with the first life, gives the cluster's readers no word of east either. Only a second `--from` does.
- **Promise:** docs/archive.md says that the archive keeps the withdrawals that the cluster has forgotten, and that `--from` gives them back.
- **Cause:** `with_archived_caveats` is used only for a day that the cluster holds. `_amend` in `archive/copying.py` and `take_day_back` in `archive/taking_back.py` read one entry alone.
- **Fix:** An expired day gets the caveats of its later lives both when its entry is amended and when it is taken back.
- **Cost:** Those lives' entries are read.
- **Test:** `test_a_later_lifes_withdrawal_reaches_the_first_also_if_the_site_goes_back` in `tests/site/test_expired_days.py`.
