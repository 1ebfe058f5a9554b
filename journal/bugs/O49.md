# O49: a new `admin_token` can't restore an emptied catalog, and leaves no admin

- **Found by** an independent tester of restores and upgrades.
- **Promise:** An emptied catalog takes the first admin token, and "if you have lost that, put a new one in `admin_token` of the control nodes' `cluster.toml`" (docs/operations.md).
- **How it showed:** The nodes start on an emptied catalog and halt. The operator puts a new token in `cluster.toml` and restarts them all. It gets status 503, so the restore can't be run. If the file was changed before the nodes first started, the restore prints "Restored.", and the token is then "unknown or revoked". The only admin token left is the lost one, so no token can ever be made or revoked.
- **Cause:** `Admin` reads `admin_token` only if the catalog has no token at all, and the first term has already stored the old one. `restored_tokens` uses the new one only if no admin token is left, and the lost one counts.
- **Fix:** A catalog that is unfounded or has gone backwards, and has one token and no tap or revocation, takes the present `admin_token` in its place at each term's start. The restore keeps it if it differs from the digest that the lost history had recorded from `cluster.toml`, and was never revoked. Keeping every digest that no history knows would have revived a first token that an earlier release had revoked, since those left no tombstones.
  A journal of an earlier release has no such record. Neither the names nor the dates of its tokens stand in for one, since a first token may have been revoked and made again under its name at once. So there the token itself shows that it is new, by beginning with `new-`. Every release has generated first tokens of hexadecimal digits alone.
- **Cost:** A record `first-token` in the catalog, and three small reads at a term's start. If the journal isn't whole, the new token lasts just for the restore, since its revocation may be in the gap. A second restore with another new token keeps that one, as the manual says.
- **Test:** `tests/simulation/test_first_token.py`, and `tests/releases/test_halted.py` on the disks of 0.5.0. The tester's script passes unchanged.
