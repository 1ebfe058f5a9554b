# R701: One hour of life hides the rest of a server's outage

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A server that is always on is silent from Tuesday 20:00 to Thursday 12:00, but is up for Wednesday's hour 12. Thursday's `hunt --all` lists nothing, and a hunt of all three days says that the outage ended at Wednesday's midnight. It is the same if the server is down from 20:00 to 04:00 on two nights: the second night's morning is missing. A quiet tap is listed rightly in both cases. Release 0.7.0 has it too. It is a gap in the fix of [R530](R530.md).
- **Promise:** docs/hunting.md says that only three hours without it end an incident, and that what goes on through midnight is news for three more days.
- **Cause:** `_midnights` in `analysis/hunt/rules.py` goes through a day only if all 24 hours are marked. A shorter run is then judged against the day on which the first silence began, so the host no longer counts as always on.
- **Fix:** A run goes through pauses of under three hours. A row that was silent at each of the last midnights is judged against the days before the first of them, however long it was back in between.
- **Cost:** A host that begins to be switched off every night is news for up to three more days.
- **Test:** `test_a_host_that_was_back_in_between_is_still_missed` in `tests/analysis/test_hunt_outages.py`.
