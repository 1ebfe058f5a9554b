# F5: on Python 3.14, replies kept their sent pieces until the loop's next turn

- **Found by** a run of the quick tests on Python 3.14, in which threads' work was made to end before it was waited for. A node of one core meets that by chance.
- **How it showed:** `test_stalled_readers_of_a_whole_blob_hold_little_memory` in `tests/cluster/test_readers.py` saw 118 to 143 MiB, against a limit of 120. Otherwise it sees 79 to 87.
- **Cause:** Python 3.14 doesn't suspend for work that has ended. But it queues a callback that holds the result, so each reply kept all that it had sent in one turn.
- **A wrong guess:** that the first readers, which get larger pieces, kept too much. A true budget for the pieces saved 9 MiB, left the 142, and was dropped.
- **Fix:** A reply lets one turn pass for each piece. The forced runs then see 77 to 88 MiB.
- **Test:** `test_a_sent_piece_is_freed_though_its_thread_ends_before_it_is_waited_for` in the same file. It fails without the fix only on Python 3.14.
