# H1308: One writer's idle empty file passed for a second writer

Status: fixed, before any release.

- **Found by** an independent tester of the fix to [J303](J303.md).
- **How it showed:** With two declared writers, the silent one's file was removed five minutes after the other had begun a file that got no packet.
- **Cause:** That file was taken to cover all time, and so its own writer's earlier file too.
- **Fix:** It covers only the time from a minute after its last write, which allows for a capture clock that is ahead.
- **Test:** `test_a_writers_empty_file_shows_no_second_writer_beside_its_own_earlier_one` in `tests/client/test_declared_writers.py`.
