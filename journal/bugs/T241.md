# T241: a file that `send --remove-sent` removes stands for an unreadable one of the same name

- **Found by** reading, during the fix of [T223](T223.md), and repeated on a real cluster. It is a case that the fix of [T202](T202.md) leaves.
- **How it showed:** A file with a damaged header was refused, and then overwritten with the next day's packets, as a ring does. `send --remove-sent` sent that one. The watcher signed the earlier day off with 1,000 of 2,000 packets.
- **Cause:** `Owed.settle_removed` dropped every debt without a first packet that had the removed file's name. A watcher reads the list of removed files again at each start, so the ring's earlier file did the same.
- **Fix:** A removed file settles an unreadable one only if it is that file, or came after it and corrects it by the rule of T202.
- **Cost:** None.
- **Test:** `test_a_rings_next_file_that_send_removes_does_not_stand_for_an_unreadable_one` and the test after it, in `tests/client/test_lost_files.py`.
