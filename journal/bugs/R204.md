# R204: Where most hours are night, `hunt` drops earlier days that are just like the day

- **Found by** an independent tester of the readers. It is no side effect of [R193](R193.md), and 0.5.0 misses the same findings.
- **How it showed:** Two offices hear 5,000 packets an hour from 8 to 18, and 50 at night, for three days. On the fourth, one works until 21:00 and the other's tap is dead. `hunt` reports nothing. It says that the three days "had under 1/4 of its traffic", though each had more. It says the same if a new host gets 500 packets in every hour, which adds 12% to the day, and misses that `change`. With 13 busy hours a day, both are found. The manual leaves out only days with under a quarter of the usual traffic.
- **Cause:** `_hunt_day` in `analysis/hunt/search.py` takes a day's volume to be its median hour times its full hours. With over 12 hours of night, the median is a night's hour, so the volume is 2,400 packets for 101,400. It jumps once the busy hours are the majority, or the nights rise a little. `growth` is made of the same figures. By the code, an unfinished day jumps too, once most of its hours so far are busy ones.
- **Fix:** `day_growth` in `analysis/hunt/ordinary.py` limits the growth to the day's packets over those that both days have, hour by hour. If that is still over 4, as after a flood, the median ratio of the day's hours with 100 packets or more limits it too. The one figure chooses the baseline and scales it.
- **Tried:** The median ratio of all hours is 6 for a host that adds 500 packets to nights of 100, so it would still drop the earlier days. A lower limit changed no finding, since a day's nights count as strays beside days that are mostly busy. [R224](R224.md) narrowed this rule.
- **Cost:** The growth can only be lower than before, so more days are compared, and a rise is found a little sooner.
- **Test:** `test_long_nights_keep_like_days_in_the_baseline` and `test_days_of_strays_are_no_baseline_though_their_nights_are_like_the_day_s` in `tests/analysis/test_dead_tap.py`.
