# R433: Two floods of one address within three hours are one finding, which may give the smaller one's size

- **Found by** an independent tester of the analysts' answers.
- **How it showed:** A host gets 300 packets from 300 sources in hour 3, and 90,000 from 250 sources in hour 5. `hunt` lists one flood with both hours, and says only that it "heard from 300 sources in hour 3". In hour 15, the larger flood has its own finding. So it has in hour 5 if it comes from only 60 sources.
- **Cause, before the fix:** Both stand out by their sources. `episodes` in `analysis/hunt/events.py` cuts a rule's hours only at a [pause of three](../hunt-episodes.md), and the finding describes the hour with the most sources, whatever its packets.
- **Fix:** `_by_weight` in `analysis/hunt/rules.py` makes an event of their own of the hours that have over twice the packets of the widest, and over five for each of its peers. The busiest link and the usual traffic don't count.
- **Cost:** A flood that turns from probes to heavy traffic is two findings.
- **Test:** `test_a_flood_soon_after_a_smaller_one_is_given_with_its_size` in `tests/analysis/test_hunt_episodes.py`.
