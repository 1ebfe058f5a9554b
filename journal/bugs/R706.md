# R706: A pause of one hour at midnight hides an incident's next day

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A flood lasts from Tuesday 10:00 to Wednesday 14:00, but pauses for hour 23 or for hour 0. Wednesday's `hunt` lists nothing without `--all`, and a hunt of both days says that the flood ended on Tuesday. With a pause in hour 22, it goes on with its id. A scan, a transfer and a silence are dropped in the same way, and a quiet tap is listed twice. A pause in the middle of the second day hides the third. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md says that only three hours without it end an incident, and that what goes on through midnight keeps its `id` and is news for three more days.
- **Cause:** `_midnights` in `analysis/hunt/rules.py` needs marks in both hour 23 and hour 0, and so does `tap_outages` in `taps.py`. Otherwise the incident's first day becomes its own baseline. [R701](R701.md) is the same fault in a silence.
- **Fix:** `goes_on` and `is_early` in `events.py` apply the rule of three hours at midnight too, for rises, silences, quiet taps and the follower.
- **Cost:** None is known.
- **Tests:** `test_a_short_pause_at_midnight_ends_no_flood` in `tests/analysis/test_hunt_crowds.py`, and `test_a_short_pause_at_midnight_ends_no_outage` in `test_hunt_outages.py`.
