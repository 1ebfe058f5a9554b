# T66: an open file with no packet held a watcher's sign-offs without a word

- **Found by** reading the watcher.
- **How it showed:** While such a file stayed open, no day was signed off, and nothing said why.
- **Cause:** Only skipped and unreadable files were named.
- **Fix:** An open file that holds a day up is named once it has been idle for five minutes. It still holds the day, since the day's packets may be in its writer's buffer. The time of its making proves nothing: a tcpdump that was held up writes older packets into a new file. The day is published after `publish_after_s` all the same.
- **Cost:** None.
- **Test:** `test_an_open_file_with_no_packet_holds_the_day_and_is_named_once`, in `tests/client/test_sign_off.py`.
