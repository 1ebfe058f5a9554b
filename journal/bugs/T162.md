# T162: an append for which no room is made keeps a watcher from sending or signing off anything else

- **Found by** an independent tester of the taps. It is a variant of [C82](C82.md).
- **How it showed:** West's open file didn't fit, and the watcher was told that no room is made for it. East's small file was then not sent, and its finished day was not signed off. Both happen if west's file is closed. The manual says that a watcher goes on with its other files.
- **Cause:** `Following._append` in `client/following.py` doesn't heed `skips_unfit`, so it waits out the whole timeout. By reading, `Following._send` then takes the `DiskFull` for an outage, which ends `Watcher.step` before `_sign_off` and `_send`, and the next step does the same.
- **Fix:** Files and appends go through one function, `Sender.upload_body`. An append for which no room is made is reported, and the watcher asks about it once a minute while it goes on with the rest.
- **Cost:** The append is sent up to a minute after there is room.
- **Test:** `test_an_append_for_which_no_room_is_made_holds_up_no_other_tap`, in `tests/client/test_lost_files.py`.
