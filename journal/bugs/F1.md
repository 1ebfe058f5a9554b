# F1: a client's request could wait for ever

- **Found by** a tester's full run of CI, where `test_without_a_newer_roster_a_blob_is_not_called_absent` in `tests/client/test_requests.py` hung for 600 s.
- **Cause:** In Python 3.11, `SimpleQueue.get(timeout=...)` first takes an empty queue's free lock, and then waits for the time that is left. If that is negative by then, it waits without an end. With tiny timeouts it hung once in some thousands of waits. 240 repeats of the test had not shown it.
- **Fix:** All five such waits go through `next_within`, whose first look doesn't wait and leaves the lock taken.
- **Test:** `test_a_request_ends_though_its_time_is_up_just_as_it_begins_to_wait` in the same file.
