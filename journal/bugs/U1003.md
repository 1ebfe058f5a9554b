# U1003: A copy's stated drops were lost

- **Found by** an independent tester.
- **How it showed:** Two files stated 5,700 drops, and were turned away as copies of their merge, which had no statistics. No reader was told.
- **Cause:** Only an acknowledged upload gave its days its statements.
- **Fix:** An upload that is proved to be a copy is offered once more, for its statements alone.
- **Test:** `test_a_file_that_is_a_copy_still_tells_its_drops` in `tests/analysis/test_drops.py`.
