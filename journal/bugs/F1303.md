# F1303: Deleting yesterday for room stopped today's part of a file that passes midnight

Status: fixed, but for a file of which today has no packet yet.

- **Found by** an independent tester, with plain use.
- **How it showed:** An open file's further packets didn't count (1,452 of 2,052). A closed one that was kept as its writer's latest was sent again and refused, and silently held today's sign-off.
- **Cause:** An append, and so a confirmation, needs each of the file's days to hold its beginning. An expired day has no receipts.
- **Fix:** The receipt that ends at the append's parent in another day is the proof. It was recorded only while the expired day held its part, and a day expires only when its archive has all its receipts. So that counts unless the day has been deleted since that receipt, is doubtful, or has had the file retracted ([H1306](H1306.md)). A file that was once acknowledged and is refused later holds only days that it has packets of, and a watcher now names a refused file that holds a day.
- **Rejected,** by reasoning: Keeping the day for as long as a watcher has such a file. A stopped watcher would then keep a full cluster from making room.
- **Left:** A file can't go on if all its acknowledged packets are in the expired day, or if the watcher must send it from its beginning. It stays on the tap and is named, and the day must be taken back.
- **Test:** `tests/client/test_expired_midnights.py`. Both forms of the tester's script now end with every packet and the sign-off.
