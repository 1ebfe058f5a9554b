# R44: `hypersum.read` joins a matrix with another export's rest that has as many packets

- Found by: an independent tester of the readers' fixes.
- How it showed: A day is exported as `day.grb`. Its anonymised export is then copied over that file alone. `read` joins the anonymised IPv4 cells with the real IPv6 addresses of the old `day.grb.rest.csv`. Exports of one day with and without `--anonymize`, or with two keys, always have equal sums.
- Cause: `analysis/algebra/foreign.py`, `_add_rest`, compares only the number of packets.
- Fix: The matrix's note has the SHA-256 of its rest. Exports of earlier releases have none, and are checked as before.
- Cost: A rest that was edited, or saved with other line ends, is refused. It can still be read by itself.
- Test: `test_another_exports_rest_is_refused_though_it_has_as_many_packets` in `tests/exports/test_foreign.py`.
