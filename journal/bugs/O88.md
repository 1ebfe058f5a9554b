# O88: a restore over a gap in the journal of 0.5.0 brings back a revoked admin token

- **Found by** an independent tester of restores and upgrades. It is a variant of [O72](O72.md).
- **Promise:** A restore "keeps no token that had been revoked", and with `--without` "keeps only the tokens that the nodes last saw" (docs/operations.md).
- **How it showed:** Under 0.5.0 an admin token is revoked. The catalog is lost, with every copy of the journal's batch that has the revocation. After the upgrade and `cluster restore --without 1`, the token is an admin's again. Neither the command nor the log says to check the tokens. If this release has run before the loss, the token is dropped.
- **Cause:** The labels of 0.5.0 remember no tokens, so `_restored` in `control/recovery.py` passes no `remembered`. `restored_tokens` then keeps every grant of a history with a gap, as if it were whole.
- **Fix:** Over a gap, disks that remember no tokens vouch for none that was made before it. The log names the dropped ones, and `admin_token` of `cluster.toml` becomes the admin's.
- **Cost:** After such a restore those tokens must be made again. A first form of the fix dropped the later ones too, which `tests/releases/test_halted.py` caught. Nothing shows whether `admin_token` itself was revoked in the gap, and without it no admin would be left.
- **Test:** `test_a_gap_revives_no_token_though_the_disks_of_an_earlier_release_remember_none`, in `tests/simulation/test_side_histories.py`. The tester's script, which runs the real 0.5.0, passes.
