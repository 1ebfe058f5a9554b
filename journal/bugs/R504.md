# R504: A flood's replies hide its victim's scan at another time of the day

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A host scans 90 new addresses in hour 3, and answers a flood of 3,000 sources in hour 17. `hunt --all` lists only the flood. If the host doesn't answer, both are listed. A scan that its /24 shares in hour 17 hides the host's own in the same way. Release 0.7.0 has both too.
- **Promise:** docs/hunting.md says that a scan is reported from 50 new destinations, and that what only adds up over the rest of the day is one more incident. This is a variant of [R423](R423.md).
- **Cause, before the fix:** `without_replies` in `analysis/hunt/common.py` drops the whole day's `new-peers` event as a reply before `remainders` can count it again without the flood's hours. `remainders` also knows only a host's own bursts, and `_outside` in `incidents.py` lets a prefix's hour explain a host's whole day.
- **Fix:** The scan and the replies are now two events before any is dropped, and a prefix explains a host only in shared hours. See [hunt-episodes](../hunt-episodes.md#only-in-the-hours-that-they-share).
- **Cost:** The rows that stand out are read again.
- **Test:** `tests/analysis/test_hunt_pairs.py`. The script and its variant passed before the test replaced them.
