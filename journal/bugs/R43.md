# R43: `hypersum.read` of a tar with an export drops its IPv6 and unaddressed packets

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: A `FILE.rest.csv` is read with its file if that says it has one, and a matrix without its second file is refused.
- How it shows: An export of 17 packets, as `day.grb` and `day.grb.rest.csv`, is packed into a tar. `read` of the tar gives 10, with no warning. `read` of the same two files in a folder gives 17.
- Cause: `analysis/algebra/foreign.py`, `_add_tar`, never calls `_add_rest`. Since R14's fix it knows such a member for an export, and no longer even asks for `byte_order`.
- Suggested fix: Read the member of that name and check its sum, or refuse a member whose note names a rest.
- Script: `tests/finds/readers/r43_archived_export_loses_its_rest.py`.
