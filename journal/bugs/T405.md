# T405: A short open file that leaves the spool loses its end

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** An open file has 50 acknowledged packets when it is moved out of the spool. The watcher says that it is followed until it is closed. Its writer adds 950 packets and closes it before the next append is due, and those are never sent. With 150 packets at first, all arrive.
- **Promise:** docs/taps.md says that an open file is followed even if it is moved or removed, and that the last append is sent when it is closed.
- **Cause:** `Following.step` in `client/send/open_files.py` drops a closed track that has no mark, since such a file is sent whole by its name. This one has no name in the folder any more.
- **Fix:** A closed track without a mark is dropped only if its file, or a compressed copy, is in the folder. Otherwise it is sent from its descriptor.
- **Cost:** None.
- **Test:** `test_a_short_file_that_is_moved_away_is_sent_to_its_end` in `tests/client/test_changing_files.py`.
