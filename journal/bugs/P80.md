# P80: an original's untimed packets count twice or not at all, after one of its copy's days is deleted

Status: open. `test_an_original_makes_up_exactly_for_a_deleted_day_of_its_copy`, in `tests/client/test_rewritten_copies.py`, is expected to fail.

- **Found by** a developer, while fixing [P72](P72.md), of which it is the mirror.
- **How it showed:** An `editcap` copy had dated 100 of 1,000 packets 1970. After that day was deleted, the original was acknowledged as a duplicate, and no day had them. After another of the copy's days was deleted instead, the original added that day's untimed packets, which 1970 still had.
- **Cause:** The original has no packets in 1970, so that day is not asked.
- **Fix:** None yet.
