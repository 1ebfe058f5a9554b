# T312: A ring file that was sent in full holds its day

- **Found by** an independent tester of the taps.
- **How it showed:** A ring used a closed file's name again during its last append. The day had every packet, but the watcher said that the file had gone unsent.
- **Cause:** The watcher read the file's first packet after the upload, and so paid the new capture's debt.
- **Fix:** The reading has the file's sight.
- **Cost:** Each cut reads the file's first packets.
- **Test:** `test_a_file_whose_name_is_used_again_during_its_last_append_holds_nothing` in `tests/client/test_changing_files.py`.
