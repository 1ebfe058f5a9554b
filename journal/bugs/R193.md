# R193: A weekend of strays hides a dead tap, and makes its nights quiet

- **Found by** an independent tester of the readers. It is a variant of [R162](R162.md) and [R184](R184.md).
- **How it showed:** An office hears 2,000 packets an hour from 8 to 17, and 20 at night and all Sunday. Beside a busy tap, it is down for all of Monday's working day, and `hunt` reports nothing. On a sound Tuesday it "saw 280 packets in hours 0-7,18-23, where 28,000 were expected", which came with those fixes. With 2 packets an hour on Sunday, both are right.
- **Cause:** `tap_days` in `analysis/hunt/ordinary.py` keeps a day with 10 packets an hour, however large the tap's other days are. `tap_profile` takes its rate from the latest day. It also scales each day by its own ordinary hour, so every hour of a flat day counts as a full one.
- **Fix:** No day is scaled any more, and the latest has no special say. `tap_usual` compares an hour with the same hour of the earlier days: it is the median over those with lasting traffic then, so a weekend can't lower it below 100 packets. It also serves when no other tap is heard, where a lone tap's Monday was hidden too. Another tap's idle day lowers what is expected, but no longer takes the hour out of the judgement.
- **Tried:** Three rules that scaled each day by its own ordinary hour ([R174](R174.md), [R162](R162.md), [R184](R184.md)) each had a variant. A plain median of all days would miss a Monday after one working day and a weekend.
- **Cost:** A needless finding is preferred to a missed one. Every idle day of a weekend may be reported, not only the first. Four hours of traffic on one night make those hours quiet while that night is in the baseline. On the day that a tap grows, a fault was missed in hours that never had traffic, if other hours had ([R213](R213.md)).
- **Test:** `test_stray_packets_and_silent_nights_neither_make_nor_hide_a_quiet_tap` and `test_exactly_a_tap_s_lost_hours_are_quiet_after_weekends_and_backups` in `tests/analysis/test_dead_tap.py`.
