# T146: a tap whose packets' clock is over a minute ahead doesn't sign off while the file from midnight is open

- **Found by** an independent tester of the taps. It came with the fix of [T121](T121.md).
- **How it showed:** tcpdump's file began before midnight and kept growing, with packets 90 s ahead of the file's time. Thousands of the next day's packets were acknowledged, but the watcher neither signed off nor said why. A tap that rotates seldom or never thus misses `publish_after_s` every day.
- **Cause:** `day_reached` in `client/tapfiles.py` judges a followed file only by its present last packet, which is always too far ahead, and a busy tap is never quiet. The same packets would count in a file that lay in one day.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t146_packet_clock_ahead.py`.
