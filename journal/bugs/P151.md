# P151: a dated copy's appends count twice beside its original's, once the first day is deleted

- **Found by** an independent tester of captures. It is a case that the fix of [P127](P127.md) leaves.
- **How it showed:** A pcapng had 200 packets on each side of midnight, and the 136th was untimed. A watcher sent it in parts up to 150 and 400, and the first day was deleted. Its copy by `editcap -F pcap` was then followed in parts up to 110 and 400. All was acknowledged, and the second day had 400 packets. So it was with the copy first, if 1970 was deleted too. Sent in one part, the copy is refused.
- **Cause:** The second day has only an append of the first file, and the two chains have the same first 100 packets. `Ledger.unlike_forms` leaves such a one out unless `was_untimed`, which looks only for untimed packets before the append. It is false for a copy, whose packets are dated 1970, and for an original whose untimed packet is in the append itself. The comparison then finds nothing shared, and `require_distinct` skips a fork before the append's first packet.
- **Fix:** `unlike_forms` also takes it for a sign if the append has an untimed packet, or its chain has one in second 0 of 1970. The new random histories found a variant: deleting only 1970 took the append at which the copy parts. So a chain with an untimed packet also ends at an append that shares nothing with it, begins alike, and follows packets in 1970.
- **Cost:** Such a file is sent again from its beginning, or [once it is closed](P120.md).
- **Test:** `test_an_untimed_packet_does_not_hide_appends_whose_first_day_has_been_deleted` and `test_a_dated_copys_appends_are_met_though_the_one_in_1970_has_been_deleted`, in `tests/client/test_followed_copies.py`, which also has random histories of two watchers.
