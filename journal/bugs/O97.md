# O97: `cluster restore` with a token that may only read prints "Restored", and exits 0

- **Found by** an independent tester of the operator's tools.
- **Promise:** Exit status is 0 on success, and 1 on a failure that one line explains (docs/commands.md).
- **How it showed:** The catalog is rolled back, and halts. The operator has a `read` token in `HYPERSUM_STORE`, with which `health` has just told them to restore. `cluster restore` prints "Restored, and this token is revoked again", and exits 0. Nothing was restored, the cluster stays halted, and the token isn't revoked.
- **Cause:** `restore` in `cli/cluster.py` takes every `Denied` for the end of the restore, since "a halted catalog denies nobody". `_authorise` in `server/routes.py` still denies a known token that has the wrong role.
- **Fix:** None yet.
- **Test:** `tests/finds/operator/o97_refused_restore_says_restored.py`.
