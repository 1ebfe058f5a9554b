# A1107: repeating a killed `retract --file` took the right file

Status: fixed.

- **Found by** a tester of `retract`, before its release.
- **How it showed:** The right tap's file of the same name came between the two runs, and the second retracted it.
- **Cause:** A name that fitted a retracted file and a counted one was taken to mean the counted one.
- **Fix:** It is refused as ambiguous. `--tap` still means all of a tap's files, and the manual now says so of a repeat.
- **Test:** `test_a_repeated_command_does_not_take_the_right_file_of_that_name`, in `tests/build/test_retract.py`.
