# R308: `--new-since` trusts an unfinished day

- **Found by** an independent tester of the readers.
- **How it showed:** Two hours of an unpublished day stood for all of it, with no note.
- **Cause:** `View.notes` dropped the earlier days' `so_far` lines.
- **Fix:** Such a day has a caveat of the new kind `unfinished`, which JSON and Python pass on too. So does one in `--against`.
- **Cost:** None.
- **Test:** `test_an_unfinished_day_that_an_answer_rests_on_is_named` in `tests/analysis/test_one_version.py`.
