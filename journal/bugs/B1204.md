# B1204: `verify --deep` took a receipt of statements for an expired capture

- **Found by** an independent tester, before the release.
- **How it showed:** A day with one kept file and one pause file had "1 captures are no longer kept".
- **Cause:** Such a receipt has no stored bytes.
- **Fix:** Only receipts of files with packets are counted again.
- **Test:** `test_a_copy_s_drops_are_those_of_the_tap_that_has_its_packets` in `tests/analysis/test_drops.py`.
