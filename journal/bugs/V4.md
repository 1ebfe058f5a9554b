# V4: the Taps filter split names at spaces and commas

An independent tester of the console found it. `east west` gave the packets of `east` and `west`, and `rack 2` couldn't be chosen.

The text was split at every space and comma.

Names are read as CSV, and a space never divides them. Trying the whole text first and then splitting at spaces was rejected: the same link would mean one tap on one day, and two on a day that lacks it. Text that could be one tap or several is refused. The cost is that a link with names separated by spaces gives an error that lists the taps.

Shown in Chromium by `tests/console/test_filters.py::test_a_taps_name_may_have_spaces_and_commas`.
