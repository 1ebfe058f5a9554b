# K1: a fault run asked only its first question once the faults had ended

- **Found by** a review of the project's own records.
- **How it showed:** No selection was checked on the recovered cluster, and the journal didn't record that.
- **Cause:** Commit 71a86ce5 shortened `ask_all` in `tests/faults/lifetimes.py`.
- **Fix:** That commit is reverted.
- **Cost:** Those runs take longer to end.
