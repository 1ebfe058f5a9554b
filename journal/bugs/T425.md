# T425: A sign-off that is owed for a subfolder's tap ends the watcher once its token is for one tap

- **Found by** an independent tester of the fixes to `send` and the watchers.
- **How it showed:** A watcher had sent yesterday's capture in `east/keep/` with a token for any tap, and was then given a token for `east`. It exited with status 1 after 30 s. In another run the subfolder had been removed, and it exited after five and a half minutes. By the code, it does so after each restart. Release 0.7.0 was not tried.
- **Promise:** docs/taps.md says that a subfolder which names another tap is only reported ([T403](T403.md)), and that a new token keeps the notes.
- **Cause:** The notes still have an unsigned day of the tap `keep`. `Watcher._sign_off` in `client/send/watch.py` raised every `Denied`, and so also started no upload in that step.
- **Fix:** `Sender.is_foreign` goes by the tap, and judges sign-offs as well as uploads. Such a refusal is reported once, and the sign-off stays owed.
- **Cost:** The watcher asks again now and then.
- **Test:** `test_a_sign_off_that_is_owed_for_a_subfolders_tap_needs_no_token_for_it` in `tests/client/test_watcher_troubles.py`.
