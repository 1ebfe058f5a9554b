# O97: `cluster restore` with a token that may only read prints "Restored", and exits 0

- **Found by** an independent tester of the operator's tools.
- **Promise:** Exit status is 0 on success, and 1 on a failure that one line explains (docs/commands.md).
- **How it showed:** The catalog is rolled back, and halts. The operator has a `read` token in `HYPERSUM_STORE`, with which `health` has just told them to restore. `cluster restore` prints "Restored, and this token is revoked again", and exits 0. Nothing was restored, the cluster stays halted, and the token isn't revoked.
- **Cause:** `restore` in `cli/cluster.py` takes every `Denied` for the end of the restore, since "a halted catalog denies nobody". `_authorise` in `server/routes.py` still denies a known token that has the wrong role.
- **Fix:** After a denial the command asks for the status, which every role that got this far may do. It says "Restored" only if the catalog is no longer halted, or calls the token revoked, as no halted one does. The refusal also named the role `tap`, which was that of `get-stamp`. Any role may now get a stamp, so the call itself is refused, and names the right one.
- **Cost:** None.
- **Test:** `test_no_command_takes_a_halted_catalog_at_its_word`, in `tests/ops/test_false_catalogs.py`. The tester's script passes.
