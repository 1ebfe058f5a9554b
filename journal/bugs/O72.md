# O72: a restore brings back an admin token that an old catalog revoked under 0.5.0

- **Found by** an independent tester of the operator's tools.
- **Promise:** A restore adds the "revocations made since" by an old catalog that has been used, and "keeps no token that had been revoked" (docs/operations.md).
- **How it showed:** Under 0.5.0, three control nodes of five nodes come back on old images, and serve. An admin token is revoked, and is refused. The two workers return, and the cluster halts. After the upgrade and `cluster restore --without 3`, the token is an admin's again, and nothing says so. If the upgrade comes before the revocation, it stays revoked.
- **Cause:** `restored_tokens` takes the first history's grants, less those with a `revoked/` key, and 0.5.0 wrote no such key. A token that both histories had when they parted, and that the used one now lacks, is not taken for revoked. The labels of 0.5.0 remember no tokens either.
- **Fix:** If an earlier release ran the side history after they parted, a token of such a release that it lacks counts as revoked, unless the journal shows that the token was made later. That a later batch puts its key shows nothing, since a term's first batch may repeat older changes. The first try at this fix missed that.
- **Cost:** If a checkpoint has since replaced the batch that made a token, it is revoked too. The coordinator's log names it.
- **Test:** `test_a_token_that_an_earlier_release_revoked_in_the_side_history_stays_revoked` and the one after it, in `tests/simulation/test_side_histories.py`. The tester's script passes unchanged.
