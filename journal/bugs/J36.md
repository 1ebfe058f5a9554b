# J36: the judge had stopped checking the redundancy of some appends

- **Found by** a review of the project's own records.
- **How it showed:** An acknowledged append was checked only if a receipt with its id still started where it did.
- **Cause:** A whole file or a compacted run can have that id too, and the check was narrowed to leave those out. Nothing checked an append that had been compacted meanwhile.
- **Fix:** The append's own receipt must survive any two machines and any zone, as before. So must each of its packets, in each day, in whichever receipt holds it by then. Only a day that was deleted meanwhile, or has let those captures go, is excused.
- **Cost:** None.
- **Test:** The `live` and `quick` tiers. `test_the_judge_follows_an_append_into_the_receipt_that_has_replaced_it`, in `tests/simulation/test_lost_appends.py`, shows that the judge would notice.
