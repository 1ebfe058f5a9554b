# H24: a sign-off or `publish` that a deletion had outdated was repeated on the day's next life

- **Found by** an independent tester of the fixes to requests and nodes.
- **How it showed:** A tap's link was down during its sign-off, and the day was deleted and sent anew. The new day was published as signed off by that tap, with none of its packets.
- **Cause:** The coordinator refused the old stamp, and the caller, which was still there, fetched a new one.
- **Fix:** Every try carries the commit of the call's first stamp. If the day has been deleted since, the call is refused for good. `send --done` fetches its first stamp before it sends any file.
- **Cost:** `send --done` makes one more call, and exits 1 if the day is deleted while it runs.
- **Test:** `test_a_caller_that_is_still_there_does_not_go_on_with_the_next_life_of_its_day` and `test_a_send_does_not_sign_off_a_day_that_was_deleted_after_its_first_file`, in `tests/calls/test_late_calls.py`.
