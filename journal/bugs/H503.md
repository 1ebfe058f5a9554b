# H503: An overlap across midnight counts twice in one of its days, if release 0.6.0 took the other file

- **Found by** an independent tester of the core. Release 0.7.0 wasn't tried, and leaves no overlap out.
- **How it showed:** Release 0.6.0 took a file that crosses midnight. After the upgrade, its tap sent one that overlaps it on both sides of that midnight. The overlap was left out of one day only, so 999 of 3,000 common packets counted twice, with no refusal or caveat. Three of eight such pairs were wrong on a cluster, and `build` does the same. All eight are right if this release takes both files.
- **Promise:** The common packets of a tap's overlapping files count once (docs/captures.md).
- **Cause:** By reading: an old receipt has no sample, so `own_span` in `plan/spans.py` gives only one day's part of its time. `collation` in `plan/overlaps.py` then asks for a reading in one day only. That takes the other day's packets for strays, so the run seems to reach the file's end at midnight. `Inquiry` then calls the file settled for both days.
- **Fix:** For a collation, the time of a receipt with no sample includes the days that it runs into.
- **Cost:** More of the two files may be read.
- **Test:** `test_an_overlap_across_midnight_with_an_unsampled_file_counts_once` in `tests/client/test_odd_overlaps.py`.
