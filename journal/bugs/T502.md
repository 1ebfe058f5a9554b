# T502: A followed file of a subfolder's tap ends the watcher once its token is for one tap

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A watcher with `--remove-sent` had followed a file in `east/lab/` with a token for any tap, and kept it as that writer's latest. It was then given a token for `east`. It sent none of east's closed files, and exited with status 1 after 30 s. By the code, it does so after each restart. Release 0.7.0 has it too.
- **Promise:** docs/taps.md says that a subfolder which names a tap that the token isn't for is only reported, and that a new token keeps the notes. This is a variant of [T425](T425.md).
- **Cause:** The notes have the file's mark, so `Following.is_held` in `client/send/open_files.py` asks the cluster about it. It raises every `Denied` without consulting `Sender.is_foreign`, which ends each step before any closed file is sent.
- **Suggested fix:** Let `is_held` return False for a foreign tap, so that the file is refused as any other of that subfolder is.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t502_a_followed_file_of_a_subfolders_tap_ends_the_watcher.py`.
