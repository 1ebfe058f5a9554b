# T307: `gzip` or `chmod` of a sent file makes the watcher undo `tap withdraw`

- **Found by** an independent tester of taps.
- **How it showed:** The watcher sent the file again, added nothing, and signed off again.
- **Cause:** The cluster took any sign-off, and a watcher can't know whether it has added packets if an acknowledgement or its notes were lost.
- **Fix:** The day notes which taps have added packets since their withdrawal, and refuses a watcher's sign-off for any other. Noting those, and not the rest, makes the withdrawals of 0.7.0 hold too.
- **Cost:** A tap that added its last packets after a withdrawal but before the upgrade needs `send --done`.
- **Test:** `test_only_new_packets_of_its_own_let_a_watcher_end_a_withdrawal` in `tests/calls/test_watchers_sign_off.py`. `tests/client/test_withdrawn.py` shows it with a real watcher.
