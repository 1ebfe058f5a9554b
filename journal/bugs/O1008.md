# O1008: a damaged old list of taps hid the sound ones

- **Found by:** a tester of 0.10.0, by reading.
- **Showed:** `--from` listed no tap, and `--check` saw nothing.
- **Cause:** The first damaged list ended the reading, and a run looked only at the present one.
- **Fix:** `--from` takes the sound lists and then names the damaged one. `--check` names it too.
- **Test:** `test_a_damaged_old_list_hides_no_other_and_a_check_names_it`, in `tests/site/test_archived_taps.py`.
