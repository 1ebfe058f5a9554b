# V13: Filling listed appends as files, and a stray day took it over

An independent tester of the console found it. One file that came in three appends had three rows. One packet dated ten years ahead became the default day.

The list showed receipts, and the default was the last day in order.

A file's appends and longer copies are one row. The default day and "the last close" pass over days that haven't begun.

Shown in Chromium by `tests/console/test_standing.py::test_filling_has_one_row_for_a_file_that_grew` and `test_a_day_from_a_wrong_clock_takes_no_page_over`.
