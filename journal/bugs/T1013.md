# T1013: Another user's broken copy holds nothing

- **Found by** an independent tester.
- **How it showed:** A day was signed off with 1,480 of 61,480 packets.
- **Cause:** A temporary file that couldn't be read was not owed.
- **Fix:** It is owed by the name that it is bound for, and a shorter file doesn't pay for it.
- **Test:** `test_an_unreadable_copy_is_owed_by_the_name_that_it_is_bound_for` in `tests/client/test_lasting_holds.py`.
