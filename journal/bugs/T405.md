# T405: A short open file that leaves the spool loses its end

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** An open file has 50 acknowledged packets when it is moved out of the spool. The watcher says that it is followed until it is closed. Its writer adds 950 packets and closes it before the next append is due, and those are never sent. With 150 packets at first, all arrive.
- **Promise:** docs/taps.md says that an open file is followed even if it is moved or removed, and that the last append is sent when it is closed.
- **Cause:** `Following.step` in `client/send/open_files.py` drops a closed track that has no mark, since such a file is sent whole by its name. This one has no name in the folder any more.
- **Suggested fix:** Keep the track of a file that has left the folder, and send it from the open descriptor.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/t405_short_followed_file_loses_its_end.py`.
