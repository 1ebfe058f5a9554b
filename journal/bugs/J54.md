# J54: nothing tested the limit that ended `hunt`'s false floods

A review of the project's own records found that `THIN_PACKETS` could go back from 1.6 to 2 with every test passing. At 2, busy servers with short exchanges are [reported as floods](../hunt.md#a-smaller-day-of-the-query-benchmark).

Only a benchmark had such servers. The code is unchanged.

`tests/analysis/test_hunt.py::test_a_busy_server_with_short_exchanges_is_no_flood` has one host on each side of the limit, and fails at 2.
