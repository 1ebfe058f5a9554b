# R251: A label in a lined-up table keeps one of its two quotes

Status: open. Rank 3.

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R201](R201.md). 57bde9bf drops both quotes, and 0.5.0 gives only the first word.
- **How it showed:** Under a lined-up `IP  Name`, the name `Lab "A"` gives the label `Lab "A`, and `"Zeus" file server` gives `Zeus" file server`. No word is lost, and the right address gets it.
- **Cause:** `Places.cells` in `analysis/lists/places.py` strips quotes from each end of a cell, whether or not they enclose it.
- **Fix:** None yet. It could strip them only if the cell starts and ends with one, and has no other.
- **Test:** `tests/finds/readers/r251_a_label_keeps_half_of_its_quotes.py`.
