# P123: a pcapng with an impossible time and its copy as pcap count twice

Status: fixed.

- **Found by** an independent tester of the rule for copies. It is a variant of [P6](P6.md).
- **How it showed:** The sixth of 400 packets had a timestamp of all ones, which counts as none. With its copy by `editcap -F pcap`, `build` gave 800 packets. With that packet at number 151, it gave 650.
- **Cause:** `note_rewritten` in `native/walk_rewritten.h` and `_becomes` in `capture/rewriting.py` expect every untimed packet at second 0 in a copy. That holds for a simple packet block, but here `editcap` keeps the low 32 bits of the second. So the two pass for a true fork.
- **The fix in 0.6.0:** An untimed packet may have any time in a copy, and seconds are compared modulo 2^32. If the first packet's time doesn't fit in a pcap, the census lists the head that it would have there. So the later file is refused.
- **What that left:** Nothing notes the day in which a copy has such a packet, so it counts twice if the two files' common days are deleted between them, or if the copy had it in an append of its own. More can count twice if the deletion leaves only appends, or if 0.5.0 took the original, since those receipts show no such packet. Finding those would mean reading every plain capture that forks.
- **What was tried:** An upload with an untimed packet and a deleted day was compared with every day in the catalog. That passes the open test of a deletion, and the random histories without their excuse for it. But the coordinator must then hold all days' receipts at once, and a sound file failed because an unrelated day had lost its receipts. Any file with a simple packet block would meet that, in any day that was ever deleted, so the change was dropped. Asking just the right days needs a new stored field, with each impossible time's day. That wasn't tried.
- **Cost:** None for a capture without such a time.
- **Fix:** A deleted day notes the days with which it shared files, and an upload into it is compared with those files by [the rule for shared packets](../shared-packets.md). An append whose packets are all days away from its file's is sent again with the whole file.
- **Test:** `test_a_packet_with_an_impossible_time_counts_once_after_a_deletion` in `tests/client/test_copy_histories.py`, and `test_an_original_is_told_from_an_append_that_has_only_its_wrapped_packet` in `tests/client/test_followed_copies.py`.
