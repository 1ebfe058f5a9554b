# T167: after a restart, archiving a file that was sent holds its day for good

- **Found by** an independent tester of the taps. It follows from the fix of [T161](T161.md).
- **How it showed:** A file was acknowledged, and the watcher was restarted. The file was then compressed by `gzip` and moved to an archive, as a nightly job does. The watcher said that it "was removed or overwritten before all of it was sent", and didn't sign the day off, though it had every packet. By reading, it also holds each later day up to that of the archiving. No packet is lost.
- **Cause:** `Owed._sent_bytes` in `client/owed.py` is kept only in memory, and `Watcher._meet` gives no key to a file that the notes know as sent. So the compressor's copy is a new debt, and it leaves before it is due to be sent.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t167_archiving_sent_files_holds_their_day.py`.
