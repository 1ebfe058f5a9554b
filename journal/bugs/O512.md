# O512: After a roll-back, a withdrawal that followed a take-back is not given back

- **Found by** an independent tester of the operator's tools. It is a variant of [O421](O421.md). Release 0.7.0 gave back no withdrawal.
- **How it showed:** A day expires and is taken back. East's sign-off is withdrawn, and that reaches the archive. The site then goes back to disks from before the expiry. `archive DAY --from` says that the cluster "has other captures of this day", though they are the same, and the cluster's readers get no caveat. Once a late file is archived, the archive's readers are told only of a smaller life.
- **Promise:** docs/archive.md says that the archive keeps the withdrawals that the cluster has forgotten, and that "`--from` gives them back even to days that the cluster has".
- **Cause:** `with_archived_caveats` in `archive/copying.py` reads only the entries of the cluster's own life, and a take-back begins another.
- **Fix:** Caveats are read from the same cluster's later lives too (`archive/lives.py`), and `--from` is content if the cluster has their files. Another cluster's copy has no say.
- **Cost:** A day with several lives has the last entry of each read in every run.
- **Test:** `test_a_withdrawal_that_followed_a_take_back_outlasts_going_back_to_before_the_expiry` in `tests/site/test_expired_days.py`.
