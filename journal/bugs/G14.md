# G14: appends of a pcapng file with many interfaces were refused

- **Found by** an independent tester of the nodes' guards.
- **How it showed:** With 300 interfaces, only the first 200 packets counted until the file was closed.
- **Cause:** A small append has its parent in its path, which a node refuses beyond 8,190 bytes. A large one has it in `count-piece`, where a tap could send only 64 KiB.
- **Fix:** The sender uses the other calls when the path would be too long, and `count-piece` has room for the largest parent.
- **Cost:** Such an append takes five requests in place of one. The senders of earlier releases still wait for the file's close.
- **Test:** `test_appends_of_a_file_with_many_interfaces_are_taken` and `test_a_tap_may_count_a_piece_whose_parent_has_the_most_interfaces`, in `tests/cluster/test_limits.py`.
