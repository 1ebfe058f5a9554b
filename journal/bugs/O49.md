# O49: a new `admin_token` can't restore an emptied catalog, and leaves no admin

Status: open. Rank 3, promise.

- **Found by** an independent tester of restores and upgrades.
- **Promise:** An emptied catalog takes the first admin token, and "if you have lost that, put a new one in `admin_token` of the control nodes' `cluster.toml`" (docs/operations.md).
- **How it shows:** The nodes start on an emptied catalog and halt. The operator puts a new token in `cluster.toml` and restarts them all. It gets status 503, so the restore can't be run. If the file was changed before the nodes first started, the restore prints "Restored.", and the token is then "unknown or revoked". The only admin token left is the lost one, so no token can ever be made or revoked.
- **Cause:** `Admin` reads `admin_token` only if the catalog has no token at all, and the first term has already stored the old one. `restored_tokens` uses the new one only if no admin token is left, and the lost one counts.
- **Suggested fix:** Have an emptied catalog honour the present `admin_token`. Keep it after the restore if no history has ever known its digest. Otherwise say in the manual that `etcd/` must be deleted again, and how to get an admin back.
- **Script:** `tests/finds/operator/o49_new_admin_token_is_not_taken.py`
