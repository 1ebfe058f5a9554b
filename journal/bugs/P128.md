# P128: a file that was sent as appends is refused as a whole, once a longer version has expired

- **Found by** an independent tester of captures.
- **How it showed:** A watcher sent a plain capture of 150 packets in two parts. A version with 190 was sent by hand, and the day's captures were let go. `send --done` of the acknowledged file then failed with "it starts like …, which is no longer kept", and signed nothing off. If the watcher had sent it whole, it is "already counted". The counts stay right. [Taps](../../docs/taps.md) promises that the same capture counts once even after expiry, but also that a shorter copy is refused.
- **Cause:** The whole file has another key than its last append, so `judge` in `plan/admission.py` has it compared with every relative. `compare` in `work/comparing.py` refuses at the first that has gone, though the append's stored identity has shown that the day holds all its packets.
- **Fix:** Where the other's bytes are gone, `compare` takes the stored comparison between that one and an append with the upload's identity, if it shows that all the packets are shared.
- **Cost:** None.
- **Test:** `test_a_file_that_came_as_appends_is_a_duplicate_though_a_longer_one_has_gone`, in `tests/client/test_copy_histories.py`.
