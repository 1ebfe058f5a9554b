# F7: two tests of costs depended on the tests before them

Workers take over each other's tests at any point of a file, so which tests ran before one is a matter of chance. A run of the new tests with six workers found both. The product was right.

| Test | Cause | Change |
| --- | --- | --- |
| `test_the_hours_of_a_table_share_one_reading` in `tests/analysis/test_table.py` | A process remembers a job's answer if that took 10 ms. So the totals that it compares with sometimes read 188 bytes for 9,851. Alone it failed too, since its first question also read the lists of tiles | No test's own process remembers answers, unless the test asks for that. The test reads the lists before it counts |
| `test_ten_times_as_many_receipts_cost_an_offer_no_more` in `tests/plan/test_guard_pages.py` | It counts lines of Python. If no earlier test had called `np.unique`, it counted 46,000 of an import | It leaves out imports and the garbage collector |
