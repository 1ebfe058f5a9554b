# P162: a day can't be rebuilt after the upgrade, if a file that keeps its old counts is out of order across midnight

- **Found by** a developer, who tried what had been suspected in [P129](P129.md).
- **How it showed:** 0.4.0 took a file at 130, 140 and 200 packets. Packets 121 to 130 were of the second day, and the next ones of the first, so the second day had no receipt of the middle length. After the upgrade, each round of a rebuild of that day failed with "no copy can be reached".
- **Cause:** The longest length keeps its old leaves, which begin after packet 140. `Ledger._first_new` had it begin after 130, where the day's other receipt ends, and no such leaves can be made.
- **Fix:** A capture that keeps its old leaves begins where they do, once the shorter ones that it was compared with have been added. Until then it must not stand in for them.
- **Cost:** None.
- **Test:** `test_a_day_adds_the_old_leaves_of_a_length_that_follows_one_without_a_receipt_there`, in `tests/releases/test_misdated.py`.
