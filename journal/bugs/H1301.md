# H1301: After any retraction, a watcher's old copy counted twice

Status: fixed, before any release.

- **Found by** an independent tester of the fix to [T1403](T1403.md).
- **How it showed:** Another tap was retracted from a day whose captures had expired. The watcher offered its slice again, and the day got 4,000 of its tap's 3,000 packets.
- **Cause:** That fix took it to be harmless to offer a copy again. But a copy of an expired file can't be recognised.
- **Fix:** That fix is undone.
- **Test:** `test_a_watchers_copy_counts_after_a_retraction_only_of_its_source` in `tests/client/test_copies_on_taps.py`.
