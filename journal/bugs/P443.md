# P443: A restore counts an overlap with an expired file twice, silently

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** A file was published and its capture deleted. The catalog and two of seven disks went back, and took an overlapping file. The restore succeeded, and the day had 24,000 of 20,000 packets, with no caveat about it. It is the same if the old catalog let its file expire. Release 0.7.0 has it too.
- **Promise:** docs/recovery.md says that the restore fails, and names a capture that can't be compared.
- **Cause:** A restore refused nothing for sharing packets, since all had been acknowledged. So it also counted an inexact overlap twice, and a part that had come under another tap's name.
- **Fix:** A restore asks all that an upload is asked, except about the files beside which the capture was acknowledged (`Offer.companions`). A refusal stops the restore and names the file. `--without` keeps it uncounted and marks its day.
- **Cost:** A restore may read more, and may stop where it went through before.
- **Earlier releases:** Their receipts don't say whether they came with `--separate`, so to leave an exact overlap out might lose packets. Any packets that one shares with another history's file therefore stop the restore (`Orphans._require_apart`). `--separate` then counts it whole. After `--without`, sending it again counts the overlap once. Captures of format 1, which had no journal and so no second history, aren't read.
- **Test:** The tests named `..._stops_the_restore` and `..._an_earlier_release_took_...` in `tests/client/test_restored_overlaps.py`.
