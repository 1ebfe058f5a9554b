# K1061: a revoked first admin token could run a restore

- **Found by:** the project's own review. It was a known issue of 0.10.0.
- **How it showed:** The token `admin` was revoked, and the catalog lost. `cluster restore` with that token succeeded, so a thief could have chosen `--without` or `--prefer`.
- **Cause:** An empty catalog takes the token of `cluster.toml`, since it can't know of a revocation.
- **Fix:** A restore works its result out first, and writes nothing if that has the caller's token as revoked.
- **Limit:** The token can still read a lost catalog's status and revoke machines. If every copy of the revocation is gone, it can restore too.
- **Test:** `tests/simulation/test_first_token.py::test_a_revoked_first_token_runs_no_restore`.
