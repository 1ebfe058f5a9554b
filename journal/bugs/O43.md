# O43: `create-token` changes a token's role, even the last admin's, and gives one secret two names

Status: open. Rank 2, security.

An independent tester of the operator's tools found it.

- Promise: A revoked token is refused, and the last admin token can't be taken away (`token revoke` refuses that).
- How it shows: A script calls `create-token` for two names with one secret. After one is revoked, its secret still works. A call with the admin's name and secret and the role `read` leaves no admin token, also after a restart, so the cluster can never be administered again. The `token create` command draws its own secrets, so only callers of the HTTP API meet this.
- Cause: `Tables.on_token` in `control/tables.py` refuses only a known name with another secret. It compares neither the role and tap of a repeat, nor the secret with those of other names.
- Suggested fix: Take a repeat only if its role and tap are the same too, and refuse a secret that another name has.
- Script: `tests/finds/operator/o43_create_token_demotes_the_last_admin.py`. It takes about 12 s.
