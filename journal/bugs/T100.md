# T100: an idle open file that has packets of a day holds its sign-off without a word

- **Found by** an independent tester of the clients and connectors. It is a variant of [T66](T66.md).
- **How it showed:** A quiet tap's open file had 500 packets from before midnight, and gained none. Five and a half minutes after midnight the day was unsigned, and nothing said why. An open file with no packet was named.
- **Cause:** `Watcher._is_finished` in `client/watch.py` returns at `Following.holds`, before it comes to `_name_if_idle`.
- **Fix:** Followed files join the one list of those that hold a day, whose first is named once it is idle.
- **Cost:** None.
- **Test:** `test_an_idle_open_file_with_packets_of_the_day_is_named_once`, in `tests/client/test_sign_off.py`.
