# M1101: A new sibling container ends a stopped watcher's hold

- **Found by** an independent tester.
- **How it showed:** Two containers of one tap had one state folder and one inner path. The second first started while the first was stopped, and half a day was signed off.
- **Cause:** To the second, that looks just like the first being made again with a new spool ([W1111](W1111.md)).
- **Fix:** **Open.** Holding would leave a plain tap unsigned after each new volume. Different inner paths avoid it, and with `--writers` declared, a day that the first has no file of gets a caveat. Release 0.10.0 signed that day off too.
- **Test:** `test_a_second_containers_first_start_ends_no_hold_of_the_first` in `tests/client/test_several_watchers.py`, an expected failure.
