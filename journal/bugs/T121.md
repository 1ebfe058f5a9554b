# T121: a stray packet of the next day brings a sign-off forward if its file grows after midnight

- **Found by** an independent tester of the taps. It is a variant of [T101](T101.md).
- **How it showed:** rsync copied a growing capture to a watcher's folder. It had one packet dated tomorrow, and was acknowledged before midnight. The next copy, just after midnight, added only packets of the old day. The day was signed off at once and published as complete, with 2,000 of 3,000 packets. Without the stray, the watcher waited.
- **Cause:** `SentLog.note_days` in `client/sent_log.py` drops the mark of an early day if the file has any new packets, of whichever day. `Watcher._on_outcome` calls all the days of a file that is sent whole `anew`.
- **Fix:** One rule, `day_reached` in `client/tapfiles.py`, replaces the marks of early days: a tap has reached the day of a file's last packet, if that packet's time had come when the file was written. See [the decision](../moving-on.md).
- **Cost:** The tap reads a file of several days once more, if it was sent whole and may show a new day. After an upgrade, the first sign-off waits for a newly sent file, or five quiet minutes.
- **Test:** `test_a_stray_packet_in_a_copy_that_grows_does_not_show_that_the_tap_has_moved_on` and the one after it, in `tests/client/test_sign_off.py`.
