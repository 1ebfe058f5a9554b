# T704: After a restart, one of a tap's two watchers says that the other's file was lost

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A tap had a watcher for each of two interfaces. Both were stopped, their open files were closed and gzipped, and both were started again and sent everything. The first then refused to sign off, since `eth2/1.pcap` "was removed or overwritten before all of it was sent". The second signed the day off, so the effect is a false report of a loss. It came with the fix of [J651](J651.md). Release 0.7.0 doesn't have it.
- **Promise:** docs/taps.md says that a file that goes unsent holds its day only until a copy is acknowledged, which may be renamed or compressed.
- **Cause:** `may_be_here` in `client/spool/holds.py` takes a stopped watcher's debt if its path is missing, though the compressed file lies beside it. The taker never sees it paid, since that folder isn't its own.
- **Fix:** A file isn't missing while a compressed one of its name lies beside it. One that was also renamed or moved still passes for lost, which only holds the first watcher.
- **Cost:** None.
- **Test:** `test_no_watcher_waits_for_anothers_files_that_were_compressed_while_both_were_stopped` in `tests/client/test_joined_notes.py`.
