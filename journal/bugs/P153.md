# P153: a file that was sent as appends is refused as a whole, once one that parts from it has expired

- **Found by** an independent tester of captures. It is a case that the fix of [P128](P128.md) leaves.
- **How it showed:** Two plain pcaps of 300 packets shared their first 150. One was sent by hand, a watcher sent the other in two parts, and the day's captures were let go. `send --done` of the watcher's file then failed with "it starts like …, which is no longer kept", and signed nothing off. If the watcher had sent it whole, it is taken. The counts stay right. [Taps](../../docs/taps.md#sending-twice-is-safe) promises that the same capture counts once even after expiry.
- **Cause:** `work/comparing.py` took only a stored comparison that shares all the upload's packets. Here the two part earlier, and it is an earlier receipt of the chain that was compared there.
- **Fix:** If a relative is a beginning of the upload, and parts from the file that has gone before its own end, the upload parts from that file at the same packet (`_inferred`). That is used only if neither has a rewritten form, which might share more.
- **Cost:** None.
- **Test:** `test_a_followed_file_is_a_duplicate_though_one_that_parts_from_it_has_gone`, in `tests/client/test_followed_copies.py`, which also has random histories of two watchers.
