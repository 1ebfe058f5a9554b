# R504: A flood's replies hide its victim's scan at another time of the day

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A host scans 90 new addresses in hour 3, and answers a flood of 3,000 sources in hour 17. `hunt --all` lists only the flood. If the host doesn't answer, both are listed. A scan that its /24 shares in hour 17 hides the host's own in the same way. Release 0.7.0 has both too.
- **Promise:** docs/hunting.md says that a scan is reported from 50 new destinations, and that what only adds up over the rest of the day is one more incident. This is a variant of [R423](R423.md).
- **Cause:** `without_replies` in `analysis/hunt/common.py` drops the whole day's `new-peers` event as a reply before `remainders` can count it again without the flood's hours. `remainders` also knows only a host's own bursts, and `_outside` in `incidents.py` lets a prefix's hour explain a host's whole day.
- **Suggested fix:** Count the remainders before replies are dropped, and take the bursts of a host's prefixes for its own there.
- **Fix:** None yet.
- **Test:** `tests/finds/clients/r504_a_floods_replies_hide_its_victims_scan.py`.
