# O512: After a roll-back, a withdrawal that followed a take-back is not given back

- **Found by** an independent tester of the operator's tools. It is a variant of [O421](O421.md). Release 0.7.0 gave back no withdrawal.
- **How it showed:** A day expires and is taken back. East's sign-off is withdrawn, and that reaches the archive. The site then goes back to disks from before the expiry. `archive DAY --from` says that the cluster "has other captures of this day", though they are the same, and the cluster's readers get no caveat. Once a late file is archived, the archive's readers are told only of a smaller life.
- **Promise:** docs/archive.md says that the archive keeps the withdrawals that the cluster has forgotten, and that "`--from` gives them back even to days that the cluster has".
- **Cause:** `with_archived_caveats` in `archive/copying.py` reads only the entries of the cluster's own life, and a take-back begins another.
- **Suggested fix:** Read the lives that have gone on from it too, which `_lives_after` in `archive/taking_back.py` finds.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o512_a_withdrawal_of_a_later_life_is_not_given_back.py`.
