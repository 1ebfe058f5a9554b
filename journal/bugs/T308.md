# T308: `--separate` counts a shared beginning twice once the other capture has expired

- **Found by** an independent tester of taps.
- **How it showed:** The first 6,000 of an expired file's 10,000 packets gave the day 16,000.
- **Cause:** `compare` recorded that none were shared, though both receipts had the same first 100 packets.
- **Fix:** Such a file is refused even with `--separate`.
- **Cost:** A second observer's file that begins with the same 100 packets must be cut first.
- **Test:** `tests/client/test_uncompared.py`.
