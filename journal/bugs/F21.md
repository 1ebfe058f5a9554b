# F21: a watcher with a tenth of a core removed its shortest files too slowly for a test

Status: unchanged. It was seen only under forced conditions.

- **Found by** a run with 15 workers and their clusters on four cores, in which every node's process also stood still for up to 0.55 s every few seconds. `test_a_watcher_goes_on_when_nothing_reads_its_terminal` in `tests/client/test_watcher_troubles.py` had removed 51 of 149 files after its 60 s.
- **Cause:** The cluster can't be asked about a file of two packets, so such a file must be removed within 3 s of its acknowledgement, or be sent again. The nodes' logs show the files being sent again about every 9 s. In a second run on those cores the watcher got a tenth of a core, and took 2.1 s for removals that need 0.23 s of CPU. That the failed run passed the 3 s in this way is inferred.
- **Why it stays:** Every file was counted, none was removed without a fresh word, and files were being removed. CI gives each of its workers about a core.
