# H604: A tap's overlap counts twice if one of its two files first came under another tap's name

- **Found by** an independent tester of the core. Release 0.7.0 has it too.
- **How it showed:** A copy of a file was sent from a folder named `backup`, without `--tap`. The tap `east` then sent that file and the next, which had 0.3 s in common. The day had 400,300 packets for 400,000. It was exact if the copy came last. With both names listed as taps, an overlap of 10 s counted twice as well: 50,000 packets for 40,000.
- **Promise:** The same capture from another tap counts once, a tap's overlapping files count each packet once, and a day doesn't depend on the order of its captures (docs/taps.md). Unlike in [J302](J302.md), one tap has sent both files.
- **Cause:** A duplicate leaves no record of its tap. `Inquiry.collations` in `plan/inquiry.py` reads only the receipts that are credited to the upload's own tap.
- **Attempt, which was dropped:** Five lines gave `Segment` a list of `senders`, recorded a duplicate's tap there as a relocation, and let `Inquiry` read those receipts too. With the order copy, first file, second file, a cluster then had 400,000 packets. With the order copy, second file, first file, it still had 400,300: both files are counted before anything shows that one tap has both, and holes never change. The code shows three more faults of that attempt, which weren't run:
  - `writers_of` seeks the earlier file's neighbours under the tap that is credited with it. Some guards against a false match would see none, and a false match loses packets.
  - A relocation marks its receipt as `resent`, so a retry of the first upload would be told that it added nothing.
  - A later relocation replaces the list, and the catalog drops relocations when the day's captures expire.
- **Why the ledger alone can't settle it:** It is the same whether or not `east` has sent the duplicate. So any rule without a new record also joins or refuses the files of two real taps.
- **Fix:** In part. A day's record notes the tap and the key of its last 128 duplicates (`plan/duplicates.py`), and the tap's later files are read against those too. Since their neighbours may be overlooked, such files are judged as if two writers ran side by side, which takes eight frames. A duplicate that comes after both files have been counted is read against its tap's files, and refused if their overlap has counted twice. The refusal says to delete the day and send it again.
- **Wrong guess:** That a duplicate could be judged like a new file. It is compared with no relative, so it was refused for its tap's short early copy, and for a neighbour that had gone.
- **Cost:** An optional field in a day's record, of up to 8 KB. A duplicate under another name costs a commit, and a reading if it touches a file of its tap.
- **Still open:** In that last order the day keeps its double count until it is deleted, since a hole can't be added later. Nothing is noted of a listed tap's files ([P704](P704.md)), of appends, in a day that has let captures go, or beyond the last 128. The notes are in no archive, and a restore keeps only those of the history that wins. No further fix is known short of changing receipts.
- **Test:** `tests/client/test_overlaps_under_other_names.py`, which has that order as an expected failure.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
