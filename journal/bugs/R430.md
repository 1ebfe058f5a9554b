# R430: A slow scan hides its host's later rise in packets

- **Found by** an independent tester of the fixes to analysts' answers, as a lead that a test then confirmed.
- **How it showed:** A host that probed 60 addresses in hour 3 sent 60,000 packets to its usual peers in hour 15. Only the scan was listed.
- **Cause:** A source's whole-day event explained any number of packets.
- **Fix:** A rule that counts only lightly probed peers explains at most 100 packets for each, in either direction. A sweep of new neighbours still explains any number, as [hunt-episodes](../hunt-episodes.md) says.
- **Cost:** None.
- **Test:** `test_a_slow_scan_explains_no_heavy_traffic` in `tests/analysis/test_hunt_episodes.py`.
