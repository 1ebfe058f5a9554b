# R162: An earlier day's stray packets hide a dead tap

- **Found by** an independent tester of the readers. It is a variant of [R174](R174.md).
- **How it showed:** Two taps hear 2,000 packets an hour from 8 to 17, and two an hour at night. On the third day one is down for five hours, or for the whole working day, and `hunt` reports nothing. With silent nights, or with no earlier day, it is reported. Likewise a tap that died at hour 8 is not reported the next day if it still hears strays. The manual says that hours of strays do not count towards the usual.
- **Cause:** `quiet_taps` in `analysis/hunt/findings.py` leaves out strays only for a tap that no earlier day has. For the others, and in `_fallen`, `_busy_hour` is the median of every hour with a packet. If most are strays, less than 100 packets are expected in any hour.
- **Fix:** None yet.
- **Test:** `tests/finds/readers/r162_earlier_strays_hide_a_dead_tap.py`.
