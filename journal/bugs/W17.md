# W17: `verify --tap` calls a day sound whose tiles it hasn't read

- **Found by** a review of the manual's caveats.
- **How it showed:** It printed that the version "is sound", and that one copy of each tile was read.
- **Cause:** With a tap, the tiles are sums of that tap's leaves. The message was that of a whole day.
- **Fix:** It says only that the tap's packets match its receipts, and a note says that the published tiles were not read.
- **Cost:** None.
- **Test:** `test_verifying_a_tap_does_not_vouch_for_the_day` in `tests/analysis/test_one_version.py`.
