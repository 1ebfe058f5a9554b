# O72: a restore brings back an admin token that an old catalog revoked under 0.5.0

- **Found by** an independent tester of the operator's tools.
- **Promise:** A restore adds the "revocations made since" by an old catalog that has been used, and "keeps no token that had been revoked" (docs/operations.md).
- **How it showed:** Under 0.5.0, three control nodes of five nodes come back on old images, and serve. An admin token is revoked, and is refused. The two workers return, and the cluster halts. After the upgrade and `cluster restore --without 3`, the token is an admin's again, and nothing says so. If the upgrade comes before the revocation, it stays revoked.
- **Cause:** `restored_tokens` takes the first history's grants, less those with a `revoked/` key, and 0.5.0 wrote no such key. A token that both histories had when they parted, and that the used one now lacks, is not taken for revoked. The labels of 0.5.0 remember no tokens either.
- **Fix:** None yet.
- **Test:** None here, since it needs the program of 0.5.0.
