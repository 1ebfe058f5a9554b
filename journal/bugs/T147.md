# T147: a holed file holds its day's sign-off for good if its compressed whole is there before it is refused

- **Found by** an independent tester of the taps. It is a variant of [T123](T123.md).
- **How it showed:** A holed `b.pcap` and the whole `b.pcap.gz` both came while the watcher was off. It sent and removed the whole one, and then renamed the other to `holed-1-b.pcap`, which held the sign-off. Only copying the whole one again frees it.
- **Cause:** `Watcher._send` puts a compressed file before its uncompressed name, and `_remove_holed_copies` in `client/tapfiles.py` looks only at files that have been renamed already.
- **Fix:** A compressed file also stands for a holed one that still has its uncompressed name.
- **Cost:** None.
- **Test:** `test_a_file_with_a_hole_goes_with_a_compressed_whole_copy_that_is_sent_first`, in `tests/client/test_removal.py`.
