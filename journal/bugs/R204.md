# R204: Where most hours are night, `hunt` drops earlier days that are just like the day

Status: open. Rank 1.

- **Found by** an independent tester of the readers. It is no side effect of [R193](R193.md), and 0.5.0 misses the same findings.
- **How it showed:** Two offices hear 5,000 packets an hour from 8 to 18, and 50 at night, for three days. On the fourth, one works until 21:00 and the other's tap is dead. `hunt` reports nothing. It says that the three days "had under 1/4 of its traffic", though each had more. It says the same if a new host gets 500 packets in every hour, which adds 12% to the day, and misses that `change`. With 13 busy hours a day, both are found. The manual leaves out only days with under a quarter of the usual traffic.
- **Cause:** `_hunt_day` in `analysis/hunt/search.py` takes a day's volume to be its median hour times its full hours. With over 12 hours of night, the median is a night's hour, so the volume is 2,400 packets for 101,400. It jumps once the busy hours are the majority, or the nights rise a little. `growth` is made of the same figures. By the code, an unfinished day jumps too, once most of its hours so far are busy ones.
- **Fix:** None yet. Keep an earlier day if it has a quarter of the day's packets in the same hours, whatever the medians say, and take `growth` from the median of the hours' ratios. Give `quiet_taps` every earlier day, since it compares each tap with itself.
- **Test:** `tests/finds/readers/r204_long_nights_drop_the_baseline.py`.
