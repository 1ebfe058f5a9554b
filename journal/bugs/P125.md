# P125: whether `build` refuses an original beside a short copy depends on `--jobs`

- **Found by** an independent tester of the rule for copies.
- **How it showed:** A folder had a long pcapng with untimed packets, and a copy of its first 200 packets by `editcap`. With one job, all was counted. With two, the original was refused.
- **Cause:** `_count_all` starts the largest file first, but admits files as they finish. So the copy is counted first, and the original [clashes with it](../rewritten-copies.md#copies-that-date-packets-1970).
- **Fix:** Files with untimed packets, or with packets dated 1970, are admitted after the others, and the one with most packets first.
- **Cost:** Such files are still counted side by side, but are reported last, and committed one by one.
- **Test:** `test_a_copy_that_has_dated_its_untimed_packets_is_refused`, in `tests/build/test_copies.py`.

[One rule for shared packets](../shared-packets.md) has since replaced this fix, and the test follows that rule.
