# D1: a cancelled request closed a file under its thread

- **Found by** a review of the code against the documents of POSIX and aiohttp.
- **How it showed:** A reader left during a slow read, and the node's next connection took the descriptor's number. The thread then made that socket blocking, and the node stood still while its reader paused.
- **Cause:** A cancelled handler closed its files at once, though its threads went on. A draft's block could have gone into another file in the same way.
- **Fix:** `InUse` (`store/calls.py`) counts the calls under way on each draft and payload, and the last of them closes the file.
- **Cost:** Two uncontended locks for each call on a file.
- **Test:** `test_a_file_that_is_closed_during_a_read_keeps_its_number_until_the_read_ends` and the same for a draft, in `tests/store/test_bad_disks.py`.
