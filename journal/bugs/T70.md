# T70: A watcher never signs a quiet tap's day off while another of its taps keeps getting files

- Found by: an independent tester of the clients and connectors.
- Promise: SEND-18. A day is signed off once the tap's "folder hasn't changed for five minutes".
- How it showed: One watcher had `spool/east` and `spool/west`. West's files of yesterday were closed and acknowledged, and it got no more. While east got a file every 20 s, west was not signed off. With east still, it was after five minutes. So the day waits its hour, and its readers are told that west may be incomplete.
- Cause: `Watcher._changed_s` in `client/watch.py` is one time for all taps. `_meet` moves it for any file, and `_is_finished` reads it.
- Fix: The watcher keeps that time for each tap.
- Cost: None.
- Test: `test_a_busy_tap_does_not_hold_up_a_quiet_one_of_the_same_watcher`, in `tests/client/test_sign_off.py`.
