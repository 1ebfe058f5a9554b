# R193: A weekend of strays hides a dead tap, and makes its nights quiet

- **Found by** an independent tester of the readers. It is a variant of [R162](R162.md) and [R184](R184.md).
- **How it showed:** An office hears 2,000 packets an hour from 8 to 17, and 20 at night and all Sunday. Beside a busy tap, it is down for all of Monday's working day, and `hunt` reports nothing. On a sound Tuesday it "saw 280 packets in hours 0-7,18-23, where 28,000 were expected", which came with those fixes. With 2 packets an hour on Sunday, both are right.
- **Cause:** `tap_days` in `analysis/hunt/ordinary.py` keeps a day with 10 packets an hour, however large the tap's other days are. `tap_profile` takes its rate from the latest day. It also scales each day by its own ordinary hour, so every hour of a flat day counts as a full one.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r193_weekend_of_strays.py`.
