# P170: a followed copy counts twice, if its original's first binary time was in a day that has been deleted

Rank 2, wrong answer. It is a case that the fixes of [P150](P150.md) and [P151](P151.md) leave, and no side effect.

- **Found by** an independent tester of captures.
- **Promise:** A copy whose times `editcap` has rewritten counts "once, or it is refused" ([Taps](../../docs/taps.md#sending-twice-is-safe)). The exception of [P6](P6.md) doesn't cover it, since the original still shows its binary times.
- **How it showed:** A pcapng of 300 packets has a second interface in binary times, whose first packet is the 136th. Midnight comes after 181. A watcher sent it in parts up to 150 and 300, and the first day was deleted. Its copy by `editcap -F pcapng` was then followed in parts up to 110 and 300. All was acknowledged, and the second day had 238 packets of 119. So it was with the copy first. Without the deletion, the later file is refused.
- **Cause:** The two chains have the same first 100 packets, and the second day has only an append of the first. For such a pair, `_may_be_form` in `plan/ledger.py` needs `is_dated`, which only an untimed packet or one in 1970 gives. The comparison then finds nothing shared, and `require_distinct` skips a fork before the append's first packet.
- **Fix:** `_may_be_form` also takes it for a sign if either append has an interface whose packets a copy may change. A parent that has been met keeps a sound chain going.
- **Cost:** Such a file is sent again from its beginning, or [once it is closed](P120.md). That includes [a sound cooked capture](P181.md). [P182](P182.md) is a case that remains.
- **Test:** `test_late_binary_times_do_not_hide_appends_whose_first_day_has_been_deleted`, in `tests/client/test_followed_copies.py`. The tester's script passes in both orders.
