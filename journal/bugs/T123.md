# T123: a holed file holds its day's sign-off for good if its whole copy comes compressed

- **Found by** an independent tester of the taps. It is a variant of [T81](T81.md).
- **How it showed:** `rsync --append` left a hole in `b.pcap`, which the watcher renamed to `holed-1-b.pcap`. The source was then gzipped, as `tcpdump -z gzip` does, and rsync's next run copied `b.pcap.gz`. Every packet was acknowledged, but the holed file stayed and the day was never signed off. The manual says that it is removed once the whole one has been acknowledged.
- **Cause:** `_remove_holed_copies` in `client/tapfiles.py` looks only for holed files of the sent file's own name, and `_is_part` compares only raw bytes.
- **Fix:** A compressed file also stands for the holed copies of its uncompressed name, which are compared with its content.
- **Cost:** None.
- **Test:** `test_a_file_that_a_removal_left_with_a_hole_gives_way_and_goes_only_with_its_whole_copy`, in `tests/client/test_removal.py`.
