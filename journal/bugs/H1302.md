# H1302: A followed file of two that were joined end to end counted the second twice

- **Found by** a tester of [N1205](N1205.md)'s fix, whose fuzzer compared each followed file with a twin that came whole.
- **How it showed:** An append had one file's end after 02:00, and then a counted file's beginning before it. That file's 900 packets became 1,200.
- **Cause:** Each hour knows only its own disorder. So the append seemed to have passed all of the counted file, which it lacked, and was no merge.
- **Fix:** If a capture's sample says that it goes back in time, its disorder between hours is taken to be all of its time. The same mistake was made for the counted file, and for a beginning that is a stray run of the append. Each run is now looked at.
- **Test:** `test_files_that_are_joined_end_to_end_count_nothing_twice_whatever_their_hours` in `tests/client/test_odd_appends.py`.
