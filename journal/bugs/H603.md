# H603: A healed day counts a brief overlap twice, if the next file came while the first was lost

- **Found by** an independent tester of the core. Release 0.7.0 has it too. It has the cause of what is left of [J301](J301.md), but nothing has expired, and both files are kept when the day is published.
- **How it showed:** Every stored copy of a file was lost. A restarted writer's file, with 0.3 s in common, was acknowledged whole. The first was sent again, which healed the day. A rebuild then published 400,300 packets for 400,000. Without the loss it was exact.
- **Promise:** Sending a lost file again heals its day (docs/recovery.md), and each packet counts once (the brief). docs/captures.md excepts only a file that is no longer kept.
- **Cause:** `collate` in `work/collating.py` takes a capture that can't be read for one with nothing in common, unless the samples show a common packet. It doesn't tell a lost capture from an expired one. The upload that heals it only replaces the bytes, and compares nothing.
- **Fix:** A receipt has the identities before and after its file's first and last packet, and the file's earliest and latest time. So `capture/ends.py` can tell whether a packet of the upload is one of those two, with nothing new stored. An upload that would add one is refused, and is told to send the lost file first. [J301](J301.md) says what that misses.
- **Options that weren't built:** Refusing every overlap in time would refuse threads, and rotations that are a little out of order. An owed reading would need a hole in a receipt that a round may have added. Leaving out the packets up to the recognised one would lose some if the writers had two filters.
- **Cost:** One more reading of the upload's piece if a file that it overlaps has gone. A restarted writer's file is then refused, and a watcher tries it again only at its next start.
- **Test:** `tests/client/test_overlaps_with_lost_copies.py`.
