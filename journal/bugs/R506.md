# R506: A small sweep hides a burst later in the day

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A host tries 29 inside addresses in hour 3, and sends 10,000 packets to 20 outside ones in hour 17. `hunt --all` lists only a scan with the hours `[3]`. Without the sweep it lists the burst. A host that hears from 600 sources in hours 0 to 6 likewise loses a flood of 10,000 packets, or a download of 20,000, in hour 17: one finding has that hour and the size 600. Release 0.7.0 loses the two bursts too.
- **Promise:** docs/hunting.md says that three hours without it end an incident, and that a host's scans of the site are a finding of their own. This is the reverse of [R423](R423.md).
- **Cause, before the fix:** A whole day's event has every hour in which its host has any packet. `accounts_for` in `analysis/hunt/incidents.py` lets it take any hourly event that peaks in those, and only later does `_among_neighbours` narrow it to the hours of its new peers.
- **Fix:** An event about new peers has only the hours in which it met them, before any two events are joined. See [hunt-episodes](../hunt-episodes.md#only-in-the-hours-that-they-share).
- **Cost:** The rows that stand out are read again.
- **Test:** `tests/analysis/test_hunt_pairs.py`. The script and its variant passed before the test replaced them.
