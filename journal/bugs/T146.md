# T146: a tap whose packets' clock is over a minute ahead doesn't sign off while the file from midnight is open

- **Found by** an independent tester of the taps. It came with the fix of [T121](T121.md).
- **How it showed:** tcpdump's file began before midnight and kept growing, with packets 90 s ahead of the file's time. Thousands of the next day's packets were acknowledged, but the watcher neither signed off nor said why. A tap that rotates seldom or never thus misses `publish_after_s` every day.
- **Cause:** `day_reached` in `client/tapfiles.py` judges a followed file only by its present last packet, which is always too far ahead, and a busy tap is never quiet. The same packets would count in a file that lay in one day.
- **Fix:** A file that is acknowledged twice in a row with its end in one day, and later the second time, shows that day once it has begun (`SentLog.note_end`).
- **Cost:** Such a tap's sign-off waits for one more append or copy. Two strays of one day pass if each is the file's end in turn.
- **Test:** `test_a_file_that_keeps_ending_in_a_later_day_shows_it_though_its_clock_is_ahead`, in `tests/client/test_sign_off.py`.
