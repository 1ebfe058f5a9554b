# G1305: ageing can't free a bucket that refuses every write

Status: open. Its test is expected to fail.

- **Found by** an independent tester, on `c5a8843d`, with a mock of a bucket.
- **How it shows:** The home is over its quota, and refuses even an empty object. Each run ends with the server's message, and `keep_archived_days` deletes nothing. No day is lost, but none is archived until the quota is raised by a few bytes.
- **Cause:** A run marks a day before it deletes any of it, so that another run, or a reader after a kill, doesn't take what is left for a whole day.
- **Why it is open:** Without the mark, a killed deletion could leave a day that seems damaged and is copied again, or be overtaken by a copy. No fix was built.
- **Test:** `test_old_days_are_deleted_from_a_home_that_refuses_every_write` in `tests/site/test_policy_and_lives.py`.
