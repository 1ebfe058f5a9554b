# O26: a restore from a backup of 0.4.0 revived the first admin token

- **Found by** an independent tester of the operator's tools.
- **How it showed:** That token, which had been revoked, could create another admin.
- **Cause:** The backup's tokens were laid over those of the emptied catalog.
- **Fix:** They replace them.
- **Cost:** None.
- **Test:** `test_a_restore_asks_for_its_backup_whose_tokens_replace_the_first_admin_token`, in `tests/releases/test_lost_catalogs.py`.
