# K1056: a watcher ignored its replaced client file

Status: fixed.

- **Found by** a review of the project's records, and shown by a script on 0.10.0.
- **How it showed:** A watcher exited 30 s after its old token was revoked, though its client file had the new one. Nothing warned of a token's expiry.
- **Cause:** It read that file only at its start.
- **Fix:** It takes up a replaced file while it runs, and `health` has the kind `tap-token`. The script is now right.
- **Test:** `test_a_running_watcher_takes_up_a_new_token_and_then_a_new_site` in `tests/client/test_site_loss.py`.
