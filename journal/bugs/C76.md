# C76: a reader of a day that was deleted meanwhile was told that its appends had been compacted

- **Found by** an independent tester.
- **How it showed:** `drill` said so even of a plain file.
- **Cause:** Compaction was taken for the only way in which a receipt leaves its day's list.
- **Fix:** That is said only if the day has a compacted run with the file's first packet. Otherwise the reader is told that the day has been deleted (`analysis/receipts.py`).
- **Cost:** None.
- **Test:** `test_a_reader_is_told_that_its_day_has_been_deleted`, in `tests/client/test_operating.py`.
