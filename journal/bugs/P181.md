# P181: after a deletion of its first day, a watcher sends no more of an open file from `tcpdump -i any`

Status: fixed.

- **Found by** an independent tester of captures.
- **Promise:** A capture whose day has been deleted counts again ([Taps](../../docs/taps.md#sending-twice-is-safe)), and a watcher sends packets as they are written.
- **How it showed:** A watcher followed one sound pcap under Linux cooked headers, which had 12,000 packets in 17 MB before midnight. The first day was deleted, and the file grew from 1,000 to 2,000 packets in the second. The watcher began afresh again and again, since "any.pcap may have this append's packets in another form", which is the file itself. While it was open, the days stayed at 9,067 and 1,000, so the day that wasn't deleted got nothing new either. Once it was closed, both were exact. With Ethernet headers, or before that fix, they were exact while it was open.
- **Cause:** `census.changeable` holds for every cooked capture. So `_may_be_form` in `plan/ledger.py` takes the file's own earlier appends in the second day for another form, as their parent went with the first day. Each new chain begins with 12 MiB, and ends at the append that crosses midnight.
- **Tried:** `_may_be_form` waited for the comparison, and left out an append that shares this one's packets, in plain form, up to the end of either. The cooked capture then went on. But a copy that parts only later went on too, and counted twice where it is now stopped: see the parts (110, 200, 400) of `test_a_copy_counts_once_though_it_parts_in_an_append_that_has_gone_with_its_day`. That widens [P182](P182.md), so the wait stays. It loses nothing, and ends when the file is closed.
- **A fix needs** a census that tells binary times from cooked headers, which changes a stored record, or a fix of P182 first.
- **Fix:** The code that took appends for other forms is gone with [the rule for shared packets](../shared-packets.md).
- **Test:** `test_a_cooked_capture_goes_on_past_midnight_after_its_first_day_has_been_deleted`, in `tests/client/test_followed_copies.py`.
