# R162: An earlier day's stray packets hide a dead tap

- **Found by** an independent tester of the readers. It is a variant of [R174](R174.md).
- **How it showed:** Two taps hear 2,000 packets an hour from 8 to 17, and two an hour at night. On the third day one is down for five hours, or for the whole working day, and `hunt` reports nothing. With silent nights, or with no earlier day, it is reported. Likewise a tap that died at hour 8 is not reported the next day if it still hears strays. The manual says that hours of strays do not count towards the usual.
- **Cause:** `quiet_taps` in `analysis/hunt/findings.py` leaves out strays only for a tap that no earlier day has. For the others, and in `_fallen`, `_busy_hour` is the median of every hour with a packet. If most are strays, less than 100 packets are expected in any hour.
- **Fix:** `tap_hour` in `analysis/hunt/ordinary.py` is the one rule for a tap's ordinary hour, until earlier days say more ([R193](R193.md)): the median of its hours of 100 packets or more, unless those may be a flood ([R163](R163.md)). An earlier day of nothing but strays says nothing of a tap that has a better one. So that nights don't become quiet instead, a tap's earlier days say which hours are its night ([R184](R184.md)).
- **Cost:** A tap that hears only strays is reported, as `recurring`, until the baseline has no sound day of it.
- **Test:** `test_stray_packets_and_silent_nights_neither_make_nor_hide_a_quiet_tap` and `test_exactly_a_tap_s_lost_hours_are_quiet_among_strays_and_floods` in `tests/analysis/test_dead_tap.py`.
