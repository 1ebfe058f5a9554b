# H65: a node's late child process took a revoked token

- **Found by** a developer, by reading.
- **How it showed:** One child of a node was paused while a token was revoked. Once it woke, it answered requests with that token that had been sent after the revocation was confirmed.
- **Cause:** The front's echo speaks for a late child, and a child checked whether it was late only for a token that it didn't know.
- **Fix:** The front notes in shared memory when it last saw a token go. A child that has not caught up with that answers every token with 503 (`server/links.py`).
- **Cost:** A sound token may get 503 in the milliseconds that a child needs to hear of a revocation.
- **Test:** `test_a_child_that_is_late_neither_denies_a_new_token_nor_takes_a_revoked_one`, in `tests/cluster/test_children.py`.
