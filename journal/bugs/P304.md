# P304: With stray times, each upload reads all before it

- **Found by** an independent tester of captures.
- **How it showed:** The nodes' CPU for an upload grew three- to fourfold over 50 equal files.
- **Cause:** As [P302](P302.md).
- **Fix:** The ledger indexes stray hours apart, so a stray meets no other. The script's first files then took 0.32 s, and its last 0.25 s.
- **Cost:** A file with strays knows its ends only to the second, so it costs a short reading with each neighbour.
- **Test:** The tests in `tests/client/test_stray_times.py` that count readings.
