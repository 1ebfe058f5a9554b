# T311: Packets that fill reserved room during the last append are removed unsent

- **Found by** an independent tester of the taps.
- **How it showed:** A file had its full size from the start, and was closed between two writes. The second came during the last append. The file was removed with 3,000 of 6,000 packets counted.
- **Cause:** `Chain.finished` read the bytes after the mark once the upload had ended.
- **Fix:** The digest is of the bytes that the cut parsed. The same mistake was in `Owed`: the filled file had the size of the sent one, so it held no day if it went unsent. A copy that ends in reserved zeros now stands for no later one.
- **Cost:** A closed file's last appends are hashed twice.
- **Test:** `test_packets_that_fill_reserved_room_during_the_last_append_are_sent` and `test_reserved_room_that_is_filled_after_it_was_sent_is_owed_again` in `tests/client/test_changing_files.py`.
