# F21: a watcher with a tenth of a core removed its shortest files too slowly for a test

Status: fixed.

- **Found by** a run with 15 workers and their clusters on four cores, in which every node's process also stood still for up to 0.55 s every few seconds. `test_a_watcher_goes_on_when_nothing_reads_its_terminal` in `tests/client/test_watcher_troubles.py` had removed 51 of 149 files after its 60 s.
- **Cause:** The cluster can't be asked about a file of two packets, so such a file must be removed within 3 s of its acknowledgement, or be sent again. The nodes' logs show the files being sent again about every 9 s. In a second run on those cores the watcher got a tenth of a core, and took 2.1 s for removals that need 0.23 s of CPU. That the failed run passed the 3 s in this way is inferred.
- **Fix:** All such files used to be sent again together, and then all removed. Now 48 are sent again and removed before the next 48. The 3 s are still checked for each file.
- **Test:** `test_a_slow_watcher_sends_a_tiny_file_only_once_more_before_it_removes_it` in `tests/client/test_removal.py`. With 200 files and 50 ms for a removal, a file was sent up to four times, and now twice. A watcher that needs over 3 s for 48 removals still repeats the rest of them.
