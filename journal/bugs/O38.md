# O38: a gap in the journal cost a published matrix of which nothing was lost

- **Found by** an independent tester of the operator's tools.
- **How it showed:** One receipt's batch was lost. The day came back unpublished, with 2,000 of 2,500 packets.
- **Cause:** A day with a missing receipt kept its snapshot only if its receipts had been archived.
- **Fix:** A publication is kept, and its own lists give the receipts.
- **Cost:** None.
- **Test:** `test_a_gap_in_the_journal_costs_no_matrix_that_was_published_after_it`, in `tests/simulation/test_absent_witnesses.py`.
