# J3: the re-send of a lost capture of 0.4.0 was acknowledged and thrown away

- **Found by** a review of the project's own records, and confirmed by an independent tester.
- **How it showed:** `send --remove-sent` said that the file was already counted, and removed its last copy.
- **Cause:** An upload that equalled a receipt of format 1 was dropped without asking whether that still had its bytes.
- **Fix:** Such an upload is treated like any equal one, so its bytes take the place of lost ones. The receipt keeps its old digest as its key, since other receipts' comparisons name it.
- **Cost:** None.
- **Test:** `test_a_capture_that_was_lost_before_it_is_healed_by_its_tap`, in `tests/releases/test_edges.py`.
