# H28: `send` with a valid token fails on a 403, if it resumes an upload that a revoked token began

Status: open. Rank 3, promise.

- **Found by** an independent tester of the fixes to requests and nodes.
- **Promise:** `send` resumes at a piece if it is restarted within two minutes. Status 403 means that the request's token is missing, revoked or of the wrong role.
- **How it shows:** A tap's token is changed while a large file is under way. `send` is run again with the new token, sends the rest of the file, and exits 1 with "the token was revoked while the request was under way". A watcher prints the same, and sends the file again.
- **Cause:** A ticket holds the digest of the token that opened it, and the coordinator checks that one. The renewal returns a ticket with the new digest, but `Spreading._on_lease` keeps the bookmark's ticket when the upload's id is the same.
- **Suggested fix:** Have `end-upload` and `send-bundle` pass on the digest of their own request's token. That also serves the `send` of earlier releases.
- **Script:** `tests/finds/history/h28_resumed_upload_keeps_old_token.py`.
