# J452: The room for a matrix's repair shrinks with the loss that it is kept for

- **Found by** a developer, when a test of [C162](C162.md) began to fail after other changes. It then failed with three seeds of six.
- **How it showed:** A full cluster lost a node. The share that repairs leave for the oldest matrix fell from 11.2% to 7.9%, the journal's repairs took the difference, and the matrix's last copies didn't fit. So its captures stayed, and uploads were refused for good.
- **Cause:** `RoomMaker.size_reserves` went by the copies that the audit had found, which the loss had made fewer. A first guess was that [C204](C204.md)'s fix let more shards be repaired, but the test failed without that too.
- **Fix:** The audit also notes the bytes of each day's missing copies, and those count.
- **Cost:** Other repairs may stop a little sooner on full disks.
- **Test:** `test_captures_make_room_after_a_lost_node_though_their_matrices_are_large` in `tests/placement/test_room_in_time.py`, unchanged. Its first case now passes with all six seeds.
