# T166: a whole file that comes compressed after an early copy may go unsent without holding its day

- **Found by** an independent tester of the taps. It is a variant of [T161](T161.md).
- **How it showed:** rsync mirrored a spool with `-z gzip`, so it brought the open `a.pcap` with 500 packets, which was sent. During an outage it brought `a.pcap.gz` with all 1,000, and later removed it. The watcher was restarted, named nothing, and signed the day off with 500 packets. It holds the day if the whole file comes uncompressed.
- **Cause:** `Owed.note` in `client/owed.py` takes a file for a copy of a settled one if it has no more bytes on the disk. A compressed file has fewer bytes, though it has more packets.
- **Fix:** Copies are compared by the length of their content. See [debts](../debts.md).
- **Cost:** A compressed copy of a known capture is decompressed once more, during the scan, unless it has kept its source's time to a fraction of a second.
- **Test:** `test_a_compressed_copy_that_goes_unsent_holds_its_day_only_if_it_has_more`, in `tests/client/test_lost_files.py`.
