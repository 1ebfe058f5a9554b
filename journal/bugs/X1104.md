# X1104: a stray packet gave another tap's `rates` hours of zeros

Status: fixed for a selection of taps.

- **Found by** a tester, before the release.
- **How it showed:** One packet of `west` at 23:30 gave `east` 21 hours of zeros.
- **Cause:** [D1104](D1104.md)'s fix ended the series at any tap's last packet.
- **Fix:** It ends at the selected taps' last. A stray among those still makes a filling day's series run on to its time.
- **Test:** `test_a_taps_rates_have_no_zeros_for_hours_that_only_another_has_sent`, in `tests/analysis/test_table_edges.py`.
