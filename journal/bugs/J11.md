# J11: An export that was killed between its two files left a pair with a wrong total

Status: open in part. After a kill between the two files, `read` refuses the export until it is made again. `test_the_old_export_or_the_new_can_be_read_whenever_one_is_killed`, in `tests/exports/test_pairs.py`, is expected to fail.

- Found by: a review of the project's own records.
- How it showed: `hypersum.read` gave 60 packets, where the old export had 17 and the new one 350.
- Cause: The two files were replaced one after the other, and `read` added any rest file.
- Fix: The old rest is set aside, the matrix is replaced, and the new rest comes last. A kill can leave a matrix without its rest, which `read` refuses, but never a mixed pair. Two names can't be replaced at once, so the old rest may then lie at `.FILE.rest.csv.old`.
- Cost: None.
- Test: `test_two_exports_are_never_mixed_whenever_one_is_killed` in `tests/exports/test_output.py`.
