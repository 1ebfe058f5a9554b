# R406: A host's small flood hides a far larger one later in the day

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A server usually gets 60 packets an hour. In hour 3, 300 sources send it one each. In hour 15, 60 others send it 90,000. `hunt --all` reports only the flood of hour 3, and `hunt --hour 15` has no finding for the server. Without the first flood, the second ranks first. Unlike in J307, the two aren't joined: the second one's hours and size are nowhere.
- **Promise:** docs/hunting.md says that there is one finding for each incident, and that a flood is reported from 2,000 packets in an hour.
- **Cause:** `one_each` in `analysis/hunt/incidents.py` keeps one event for each address and direction. `_telling` prefers the rule about peers to that about packets, even if the two events share no hour, and only the kept event's hours are reported.
- **Fix:** An event is now one stretch of a day, and joins another only if its peak lies in that one's hours. See [hunt-episodes](../hunt-episodes.md).
- **Cost:** A few more findings.
- **Test:** `tests/analysis/test_hunt_episodes.py`.
