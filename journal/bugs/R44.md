# R44: `hypersum.read` joins a matrix with another export's rest that has as many packets

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: `read` never joins files that don't belong together. This is what is left of R24.
- How it shows: A day is exported as `day.grb`. Its anonymised export is then copied over that file alone. `read` joins the anonymised IPv4 cells with the real IPv6 addresses of the old `day.grb.rest.csv`. Exports of one day with and without `--anonymize`, or with two keys, always have equal sums.
- Cause: `analysis/algebra/foreign.py`, `_add_rest`, compares only the number of packets.
- Suggested fix: Put a checksum of the rest in the matrix's note, or one random mark in both files.
- Script: `tests/finds/readers/r44_read_joins_anothers_rest.py`.
