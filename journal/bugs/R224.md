# R224: A weekend with a 15th of the traffic is a working day's baseline, unscaled

- **Found by** an independent tester of the readers. It is a side effect of the fix of [R204](R204.md). 57bde9bf is right.
- **How it showed:** Two offices hear 5,000 packets an hour for 13 hours, and 150 at night and at weekends. The day has 11 busy hours. In a store that began on Saturday, a sound Wednesday gets a `change` for every subnet, which "has been so for 3 days". So does an ordinary morning of a day that hasn't ended, tried with 20,000 packets an hour. On a Monday after a whole week, one office's traffic is missing, and its new `change` is called `recurring`, so it ranks below all others.
- **Cause:** `day_growth` in `analysis/hunt/ordinary.py` takes the median ratio of the day's hours with 100 packets or more. If most of those are nights, it is 1, as after a flood, though the other days show that the busy hours are the usual. That figure both keeps the weekend and scales it.
- **Fix:** The median is taken over the day's full hours, which leave out nights that are far below its ordinary hour.
- **Cost:** None was seen. On 1,700 generated days of offices, no hunt that was right before R204's fix gained a false `change` or `quiet-tap`, or missed its fault.
- **Test:** `test_a_weekend_is_no_baseline_for_a_short_working_day` in `tests/analysis/test_dead_tap.py`.
