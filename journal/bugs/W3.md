# W3: A `build` folder's readers hear of no gap

- **Found by** a review of the manual's caveats.
- **How it showed:** A folder lacks a tap's file between two others. Commands, exports, Python and the console give the short count with no caveat.
- **Cause:** Gaps were told only of a cluster's days, since a folder often holds a part of a day on purpose.
- **Fix:** Every store's gaps are told by one rule, and `days` gives the caveats of each day that it lists. A first fix left out the gaps that reach a midnight, which hid a tap's missing first or last file.
- **Cost:** A folder that holds a part of a day has a caveat on each answer about the whole day, and its exports have a `.caveats.txt`. `days` reads every day's manifest, and prints its table first. A day from before release 0.7.0 has its receipts read too. The operator's `status` and `publish` still tell of no gaps.
- **Test:** `test_a_folder_tells_of_the_files_that_it_lacks_before_between_and_after_its_own` and the three tests after it, in `tests/analysis/test_caveats.py`.
