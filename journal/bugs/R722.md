# R722: One hour's gap of a tap hides a week's outages behind it

- **Found by** an independent tester of the fixes to the archive and to `hunt`.
- **How it showed:** One of three taps is off for an hour. Six days later, a server behind it that always sends 600 packets an hour sends none for ten hours. `hunt --all` doesn't list that, and no note tells of it. Without the tap's gap, it is listed. Release 0.8.0 has it too.
- **Promise:** docs/hunting.md reports a host that is always on and falls to an eighth of its lowest.
- **Cause:** `against` in `silences`, in `analysis/hunt/rules.py`, calls a host always on only if `lowest` is above 0 in every hour of every earlier day. `calendar` in `history.py` leaves an hour out only if all taps together had next to nothing. So one tap's gap passes for a pause of every host behind it, until that day leaves the baseline.
- **Fix:** A host's low hour on an earlier day is left out of its baseline if some tap then saw under a quarter of what it does on most like days.
- **Cost:** A host whose only pauses fell in such hours passes for always on. A gap on most like days, or on the only one, still passes for the hosts' own.
- **Test:** `test_a_taps_gap_on_an_earlier_day_hides_no_outage_behind_it` in `tests/analysis/test_hunt_outages.py`.
