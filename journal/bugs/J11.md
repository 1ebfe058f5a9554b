# J11: An export that was killed between its two files left a pair with a wrong total

- Found by: a review of the project's own records.
- How it showed: `hypersum.read` gave 60 packets, where the old export had 17 and the new one 350.
- Cause: The two files were replaced one after the other, and `read` added any rest file.
- Fix: Two names can't be replaced at once, so the matrix's alone decides. Both rests lie under hidden names while it is replaced, and `read` takes the one whose digest the matrix has. The next export removes those that a kill has left. An earlier fix kept only the old rest aside, so `read` had to refuse a matrix that was left alone.
- Cost: After such a kill, other tools see a whole matrix without a rest file, until it is exported again.
- Test: `test_the_old_export_or_the_new_can_be_read_whenever_one_is_killed` and `test_an_export_can_be_read_after_two_in_a_row_were_killed` in `tests/exports/test_pairs.py`, and `test_two_exports_are_never_mixed_whenever_one_is_killed` in `tests/exports/test_output.py`.
