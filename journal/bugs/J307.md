# J307: `hunt` joins two scans, and lists some floods as transfers

- **Found by** a review of the project's records, and then reproduced by the tests.
- **How it showed:** Scans of 5,000 addresses at 03:00 and of 700 at 18:00 are one finding, with both hours and the value 5,000. A flood of which one source has half, or whose victim answers with 13 times the packets, is listed as transfers.
- **Cause:** An event is one rule for one address and day. A flood is told from a transfer by shares of packets alone.
- **Fix:** The scans are two findings now: see [hunt-episodes](../hunt-episodes.md). The floods are open, and no fix was built. Those floods have the same counts as an upload beside a crowd, or as uploads to several hosts, so another threshold only moves the error. Bytes might tell them apart.
- **Test:** `tests/analysis/test_hunt_episodes.py`, and the expected failures in `tests/analysis/test_hunt_open_cases.py`.
