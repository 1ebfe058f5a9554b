# L1301: a run that `delete --wrong` overtook hid the chosen life

Status: fixed.

- **Found by** the project's own review of the fix to [D1211](D1211.md). Its test then found two more cases.
- **How it showed:** The operator had chosen the right life, and deleted the wrong one while a run was copying its next version. Readers got the right life after the deletion, and were then refused both, even if the run was killed before its entry. So they were if the deletion was killed between its two verdicts.
- **Causes:** The run judged the written entries together with its announcement, as the deletion had in D1211. It went by the verdicts that it had listed at its start. And a wrong life was only passed over, which hides no other, if that very call had spared the chosen one.
- **Fix:** Written entries are always judged by themselves. A run that hears of a deletion lists the archive again. A wrong life is passed over whenever the archive shows that another has been chosen since the deletion.
- **Beside it:** Keys that can't delete leave each announcement behind, which did no harm on a real bucket. `keep_archived_days` left them too, and now removes them.
- **Test:** `test_nor_does_a_run_that_the_deletion_overtakes`, the one after it and `test_announcements_that_stayed_go_with_their_day`, in `tests/site/test_deleting.py`. `test_keys_that_cannot_delete_archive_and_withdraw_a_day_all_the_same` in `tests/site/test_bucket_faults.py`.
