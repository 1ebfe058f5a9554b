# T162: an append for which no room is made keeps a watcher from sending or signing off anything else

- **Found by** an independent tester of the taps. It is a variant of [C82](C82.md).
- **How it showed:** West's open file didn't fit, and the watcher was told that no room is made for it. East's small file was then not sent, and its finished day was not signed off. Both happen if west's file is closed. The manual says that a watcher goes on with its other files.
- **Cause:** `Following._append` in `client/following.py` doesn't heed `skips_unfit`, so it waits out the whole timeout. By reading, `Following._send` then takes the `DiskFull` for an outage, which ends `Watcher.step` before `_sign_off` and `_send`, and the next step does the same.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t162_full_cluster_holds_the_sign_off.py`.
