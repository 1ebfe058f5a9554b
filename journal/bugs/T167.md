# T167: after a restart, archiving a file that was sent holds its day for good

- **Found by** an independent tester of the taps. It follows from the fix of [T161](T161.md).
- **How it showed:** A file was acknowledged, and the watcher was restarted. The file was then compressed by `gzip` and moved to an archive, as a nightly job does. The watcher said that it "was removed or overwritten before all of it was sent", and didn't sign the day off, though it had every packet. By reading, it also holds each later day up to that of the archiving. No packet is lost.
- **Cause:** `Owed._sent_bytes` in `client/owed.py` is kept only in memory, and `Watcher._meet` gives no key to a file that the notes know as sent. So the compressor's copy is a new debt, and it leaves before it is due to be sent.
- **Fix:** The notes keep the length that was sent of each capture in the folder, and of 10,000 that have left it.
- **Cost:** One more row in the notes for each file. The first start after an upgrade reads the first packet of each sent file, which takes 57 ms with bzip2.
- **Test:** `test_a_sent_file_that_is_compressed_and_archived_holds_nothing`, in `tests/client/test_lost_files.py`.
