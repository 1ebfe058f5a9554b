# P182: a followed copy counts twice, if it parts from its original in an append that has gone with its day

Status: fixed.

- **Found by** a developer, while trying a fix of [P181](P181.md). It has been shown with the real bookkeeping in one process, and not with a watcher.
- **Promise:** A copy whose times `editcap` has rewritten counts "once, or it is refused" ([Taps](../../docs/taps.md#sending-twice-is-safe)).
- **How it showed:** A pcapng of 400 packets crosses midnight after 181. Its 201st to 210th are the only ones in binary times, and are dated before midnight. It was sent in parts up to 150, 200, 210 and 400, and the first day was deleted. Its copy by `editcap -F pcapng` was then sent in parts up to 200 and 400. All was acknowledged, and packets of the second day counted twice. So it was with the copy first.
- **Cause:** The append in which the two part had packets only in the deleted day. The second day has the one before it, which is equal in both, and the one after it, which shares nothing. `Ledger.going_on` finds no receipt that goes on from the equal one, and `require_distinct` skips a fork before an append's first packet.
- **Tried,** on paper: `Ledger.appends_of_copies` could end a chain at any changeable append that shares nothing with it and whose parent the days lack. But every cooked capture is changeable, so sound files that part after a common beginning would wait as in P181.
- **Fix:** The later appends of the two forms share packets, so by [the rule for shared packets](../shared-packets.md) the second is refused. No receipt needs to show where they part.
- **Test:** `test_a_copy_counts_once_though_it_parts_in_an_append_that_has_gone_with_its_day`, in `tests/client/test_followed_copies.py`.
