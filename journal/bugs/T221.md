# T221: a file without a readable packet that is refused while it is open holds nothing once it is removed

- **Found by** an independent tester of the taps. It is a case that the fix of [T202](T202.md) leaves, and by reading no side effect of it.
- **How it showed:** A pcap with one flipped bit in its header stayed open for five minutes, and was refused. It was then closed with no further write, and held its day. Once it was removed, the watcher signed the day off with 1,000 of 2,000 packets. It holds the day if the file is closed before it is refused. [Taps](../../docs/taps.md#what---watch-does) promises that a refused file holds its days "even once it is removed". By reading, the same goes for a folder's newest file on NFS, which counts as open.
- **Cause:** `Owed.note_refusal` in `client/owed.py` marks the open file's debt, which keeps `is_open`, since `Watcher._note_debts` notes a close only for a file that is still new. So `Debt.is_unreadable` is false, and `Owed.look` drops the debt as that of an empty file.
- **Fix:** `note_refusal` gives every refused file without a first packet the same debt, whether it is open or not.
- **Cost:** That of T202. An open file that has only a part of a header, or reserved zeros, isn't refused, and gets no such debt.
- **Test:** `test_an_unreadable_file_that_is_refused_while_open_holds_its_day_until_it_is_corrected`, in `tests/client/test_lost_files.py`. The tester's script passes.
