# P80: an original's untimed packets count twice or not at all, after one of its copy's days is deleted

- **Found by** a developer, while fixing [P72](P72.md), of which it is the mirror.
- **How it showed:** An `editcap` copy had dated 100 of 1,000 packets 1970. After that day was deleted, the original was acknowledged as a duplicate, and no day had them. After another of the copy's days was deleted instead, the original added that day's untimed packets, which 1970 still had.
- **Cause:** The original has no packets in 1970, so that day is not asked.
- **Fix:** `find_clash` in `plan/dated_copies.py` looks at 1970 as well. The original is refused until the copy has been sent again, or the copy's other days have been deleted too.
- **Cost:** The ledger of 1970 is loaded for a file that `editcap` would change, if there is such a day.
- **Test:** `test_an_original_is_refused_while_its_copy_lacks_a_deleted_day`, in `tests/client/test_rewritten_copies.py`.
