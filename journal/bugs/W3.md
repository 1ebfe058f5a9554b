# W3: A `build` folder's readers hear of no gap

- **Found by** a review of the manual's caveats.
- **How it showed:** A folder lacks a tap's file between two others. Commands, exports, Python and the console give the short count with no caveat.
- **Cause:** Gaps were told only of a cluster's days, since a folder often holds a part of a day on purpose.
- **Fix:** In part. A gap between two files is told as on a cluster. One that reaches a midnight still isn't, since every folder of one capture would then have a caveat on every answer. `days` still gives each day's packets without its gaps, which would take every day's manifest. Neither was tried.
- **Cost:** A folder from before release 0.7.0 has its receipts read for each question. A folder of separate samples gets a caveat.
- **Test:** `test_a_folder_tells_of_a_file_that_it_lacks_between_two_others` in `tests/analysis/test_caveats.py`. `test_a_folder_tells_that_it_has_half_a_day` is expected to fail.
