# T502: A followed file of a subfolder's tap ends the watcher once its token is for one tap

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A watcher with `--remove-sent` had followed a file in `east/lab/` with a token for any tap, and kept it as that writer's latest. It was then given a token for `east`. It sent none of east's closed files, and exited with status 1 after 30 s. By the code, it does so after each restart. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that a subfolder which names a tap that the token isn't for is only reported, and that a new token keeps the notes. This is a variant of [T425](T425.md).
- **Cause:** The notes have the file's mark, so `Following.is_held` in `client/send/open_files.py` asks the cluster about it. It raises every `Denied` without consulting `Sender.is_foreign`, which ends each step before any closed file is sent.
- **Fix:** A node marks this refusal with the code `other-tap`. Every request in a tap's name is made within `Sender.as_tap`, which turns it into an ordinary refusal if only a subfolder names that tap. `is_foreign` and its three uses are gone. The watcher also no longer reads why a sign-off got status 404: it does the same for a deletion and a withdrawal, so it passes the cluster's reason on.
- **Option that failed:** A status of its own would need no new field, but the manual promises 403.
- **Cost:** One optional field in an error's body. The followed file is sent whole once the watcher has a token for it.
- **Test:** `test_a_followed_file_of_a_subfolders_tap_ends_no_watcher_that_gets_a_token_for_one_tap` in `tests/client/test_other_files.py`.
