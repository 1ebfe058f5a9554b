# H602: A lost early copy gets an overlapping file refused for good, though the finished file is kept

- **Found by** an independent tester of the core. Release 0.7.0 refuses every such overlap.
- **How it showed:** A file was sent while it grew, and every stored copy of that upload was lost. The finished file was sent, and the day could be published and rebuilt. A restarted writer's file, which overlapped both, was refused with "it shares packets", also after the rebuild. The day had 30,000 packets of 50,000. Without the loss, that file was taken.
- **Promise:** "If a file was sent both while it grew and when it was finished, losing the shorter one holds nothing up" (docs/recovery.md).
- **Cause:** `Inquiry.collations` asks for a reading of every receipt of that time. `collate` in `work/collating.py` refuses the upload if one of them is gone, even if a kept capture begins with all of that one.
- **Fix:** A longer capture is read before the early copies and appends that lie wholly in it. A run with it settles those too, in each day that has it. They are still read if it shows none, as when it is the lost one.
- **Cost:** One more offer where the longer capture shows no run. In that case a lost early copy is judged as before.
- **Test:** `tests/client/test_overlaps_with_lost_copies.py`.
