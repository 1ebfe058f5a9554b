# O56: after `restore --no-backup`, a backup replaced the only record of taps and tokens

- **Found by** an independent tester of restores and upgrades, who suspected it from the code. It was then shown by its test, and not on separate processes.
- **How it showed:** A catalog that had all the days of a backup of 0.4.0, but not its taps or tokens, was written over that file.
- **Cause:** For a backup of format 1, only the days' names were compared.
- **Fix:** The file is also kept while the catalog lacks one of its listed taps, or has neither one of its tokens nor that token's revocation.
- **Cost:** A stale backup of 0.4.0 is also kept if one of its taps has been unlisted since, or 0.4.0 revoked one of its tokens. The command then asks for another file.
- **Test:** `test_a_backup_of_format_1_is_kept_while_it_alone_has_a_tap_or_a_token` in `tests/ops/test_false_catalogs.py`.
