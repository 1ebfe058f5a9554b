# T165: a ring drops files while the watcher has an older one open, and the day is signed off in silence

- **Found by** an independent tester of the taps. It is a variant of [T161](T161.md).
- **How it showed:** The real `dumpcap -b files:3` was writing, and the watcher was following its file, when the cluster stopped answering for some 12 s. The ring turned meanwhile. Afterwards the watcher sent files 1, 5 and 6, named no other, and signed the day off with 3,000 of 6,000 packets. The same happens if the watcher is paused. The manual says that a file which a ring removes during an outage holds its days.
- **Cause:** The fix of T161 counts on the oldest file's debt to cover those that came and went unseen. But the watcher has that file open, and waits inside `Following._append` without scanning. It then sends the rest through its descriptor, and `Following._on_progress` settles the debt, though the file had gone. `Watcher._acknowledge` does the same for a closed file whose upload waited out the outage, which gave 4,000 of 6,000 packets.
- **Fix:** An owed file that goes between two looks over three seconds apart stands for its unseen successors, and sending it through a descriptor doesn't settle it. A number that dumpcap's names lack holds its days too (`client/gaps.py`). See [debts](../debts.md).
- **Cost:** A day needs `send --done` if the ring dropped only the file that was still sent. Files with no numbers that come and go while nothing is owed can't be known of.
- **Test:** `test_a_ring_that_turns_while_the_watcher_is_held_up_holds_its_day`, `test_a_file_that_goes_while_its_upload_waits_holds_its_day` and `test_a_number_that_dumpcaps_names_lack_holds_its_day_until_it_comes`, in `tests/client/test_lost_files.py`.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
