# T101: a stray packet of the next day still brings a sign-off forward, if its file is sent again

- **Found by** an independent tester of the clients and connectors. It is a variant of [T67](T67.md).
- **How it showed:** An open file of 41 packets had one dated tomorrow, and was acknowledged before midnight. It was closed just after midnight with no new packet, and the day was signed off at once. With the stray packet in a file that was closed earlier, the watcher waited its five minutes.
- **Cause:** `Watcher._on_outcome` in `client/watch.py` calls all of a file's days new if its notes lack that stamp, even if no packet was new. `SentLog.note_days` then drops the mark of the early day.
- **Fix:** Only an acknowledgement with new packets drops that mark. The rule of [T121](T121.md) has since replaced that.
- **Cost:** None.
- **Test:** `test_a_stray_packet_that_is_sent_again_after_midnight_does_not_show_that_the_tap_has_moved_on`, in `tests/client/test_sign_off.py`.
