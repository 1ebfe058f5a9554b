# P6: a capture and its `editcap` copy counted twice

Status: redefined in 0.10.0. A copy with other times or rewritten headers has other records, so it counts again by [the rule](../counting-records.md), and readers are told of the overlap. What follows is about earlier releases.

- **Found by** an independent tester of captures and their compression.
- **How it showed:** 38,815 and 40,000 packets for 20,000.
- **Cause:** The identity hashes what `editcap` rewrites: binary times, missing times, and big-endian NFLOG and pflog headers.
- **The fix in 0.6.0:** The walk also finds the identity that the copy would have, and a day takes either for the other. Changing the identity itself would have made stored captures count again.
  A copy of another length is found by the first packet that it would have, and is then compared with the identities of the original's copy.
  A copy of a copy, or one of a file that was sent as appends or to 0.5.0, is [known by its packets](../rewritten-copies.md) and refused. If the other capture has gone, [a hash of its first frames](P111.md) stands in for them.
- **What that left:**
  - Two generations of a file in binary times that have both been saved in decimal times. Neither shows that it was ever binary, and they are byte for byte what two taps a microsecond apart would write. A ninth generation likewise passes for a tap with a steady delay.
  - The same if one is still binary, but 0.5.0 took it. Its receipt doesn't say so. Listing the heads within 8 µs for every capture was tried, and that copy then counts once. But an ordinary pcap of a second tap, 3 to 5 µs behind one whose capture had gone, was refused, so the change was dropped. Limiting it to kept captures of 0.5.0 would need a new field of 17 heads in every census.
  - A copy as pcap that shows nothing of what was rewritten, if its original has gone and 0.5.0 took it. Neither file then has a sign, as in the first case.
- **Cost:** Such packets are hashed three times, and pcapng in binary times leaves the quick loop. A census has the new fields `rewritten`, `rewritten_head` and `near_heads`.
- **Fix:** Nothing models `editcap` any more. By [the rule for shared packets](../shared-packets.md), a copy with other times is refused, in any generation.
- **Test:** `test_decimal_copies_of_two_generations_count_once` in `tests/client/test_rewritten_copies.py`, and `tests/build/test_copies.py`.
