# T403: One capture in a subfolder of the spool ends the watcher

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A tap is set up as in the manual, with a token for `east` and no `--tap`. Somebody puts a capture in `east/keep/`. The watcher says to give `--tap east`, and exits 1 after 30 s, though its token is sound. No later file is sent.
- **Promise:** docs/taps.md says that the watcher reports a refused file and carries on with the rest, and that only a refused token ends it.
- **Cause:** The subfolder names another tap, for which the cluster answers 403. `Sender.upload` in `client/send/sending.py` raises that as `Denied`, and `Watcher.step` in `client/send/watch.py` takes every `Denied` for a refusal of the token itself.
- **Suggested fix:** Tell a token that is for another tap from one that is unknown, expired or revoked. Report such a file once, let it hold the sign-off, and go on.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/t403_capture_in_a_subfolder_ends_the_watcher.py`.
