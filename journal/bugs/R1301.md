# R1301: `--so-far` hid that a past day had been published early

- **Found by** a tester's reading of release 0.10.0.
- **How it showed:** A day was published at noon, and got nothing more. Days later, `--so-far` gave it only the note `so_far`, which JSON, Python's warnings and status 3 leave out. Without the option it was called incomplete.
- **Cause:** That note took the place of `early`, since whoever asks for a day so far expects it to be unfinished.
- **Fix:** It does so only until the day has ended.
- **Test:** `test_once_a_day_has_ended_so_far_does_not_hide_that_it_was_published_early` in `tests/analysis/test_table_edges.py`.
