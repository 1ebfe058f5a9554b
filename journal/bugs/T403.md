# T403: One capture in a subfolder of the spool ends the watcher

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A tap is set up as in the manual, with a token for `east` and no `--tap`. Somebody puts a capture in `east/keep/`. The watcher says to give `--tap east`, and exits 1 after 30 s, though its token is sound. No later file is sent.
- **Promise:** docs/taps.md says that the watcher reports a refused file and carries on with the rest, and that only a refused token ends it.
- **Cause:** The subfolder names another tap, for which the cluster answers 403. `Sender.upload` in `client/send/sending.py` raises that as `Denied`, and `Watcher.step` in `client/send/watch.py` takes every `Denied` for a refusal of the token itself.
- **Fix:** If a subfolder names a tap that the token isn't for, its files are refused, reported once and kept. A token that doesn't fit the watched folder itself, or `--tap`, still ends the watcher. Such a file holds only its own tap's sign-offs.
- **Cost:** Both refusals have status 403, so the watcher told them apart by the node's words until [T502](T502.md).
- **Test:** `test_a_subfolder_that_names_another_tap_than_the_tokens_ends_no_watcher` in `tests/client/test_other_files.py`.
