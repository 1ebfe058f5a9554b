# R43: `hypersum.read` of a tar with an export drops its IPv6 and unaddressed packets

- Found by: an independent tester of the readers' fixes.
- How it showed: An export of 17 packets, as `day.grb` and `day.grb.rest.csv`, is packed into a tar. `read` of the tar gives 10, with no warning. `read` of the same two files in a folder gives 17.
- Cause: `analysis/algebra/foreign.py`, `_add_tar`, never calls `_add_rest`. Since R14's fix it knows such a member for an export, and no longer even asks for `byte_order`.
- Fix: A member's rest is taken from the archive, and is checked as one in a folder is.
- Cost: It passes through a temporary file.
- Test: `test_an_archived_export_is_read_with_its_rest` in `tests/exports/test_foreign.py`.
