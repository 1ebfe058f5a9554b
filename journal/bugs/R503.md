# R503: A host's sweep hides a flood that it answers later in the day

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** An inside host tries 199 inside addresses in hour 3. In hour 17 it hears from 3,000 outside sources, and answers each. `hunt --all` lists only the sweep, and nothing has hour 17. Release 0.7.0 does the same. If the host scans 3,000 outside addresses in hour 3 instead, the flood is listed as its second scan, where 0.7.0 lists the flood.
- **Promise:** docs/hunting.md says that a flood is reported from 100 sources in an hour, that replies get no finding of their own, and that three hours without it end an incident.
- **Cause, before the fix:** `_answers` in `analysis/hunt/common.py` sets an hour's flood against the whole day's `new-peers` event, whose hours are all those with any packet. The morning's peers make the outward side the wider one, or make it count as internal, so the flood is dropped as a reply.
- **Fix:** A day's new peers are cut into stretches before replies are dropped, and each event's side comes from its own hours. See [hunt-episodes](../hunt-episodes.md#only-in-the-hours-that-they-share).
- **Cost:** The rows that stand out are read again.
- **Test:** `tests/analysis/test_hunt_pairs.py`. The script and its variant passed before the test replaced them.
