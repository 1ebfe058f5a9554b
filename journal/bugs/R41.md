# R41: Two stray packets make `hunt` report ordinary traffic as a flood

- Found by: an independent tester of the readers' fixes.
- How it showed: A capture of hours 9 and 10 has no finding. With one packet in hour 0 and one in hour 3, it has a `flood` on its busiest subnet, two `change`s and a `quiet-tap`. Likewise a lone tap that dies at 08:00 gives only a `quiet-tap`, but if it then hears one packet an hour, its ordinary morning is a `flood`. As an earlier day, such a day is dropped from the baseline as too small, though it is kept without the strays.
- Cause: `analysis/hunt/search.py`, `_ordinary`, takes the lower median of the hours that have any packet. Once half of those have only strays, the ordinary hour is one packet, every hour is full, and each host's lower quartile is zero.
- Fix: Hours of strays are left out before the median is taken. The other days say what a stray is, so no flood can move the limit. Without them it is under 100 packets and a 32nd of the larger hours. Leaving out all hours under the least size would have made a small network's flood its own baseline.
- Cost: Without earlier days, a network of under 100 packets an hour can't be told from a dead tap. If 18 hours are so, the rest counts as an event, and otherwise as the ordinary traffic.
- Test: `test_hours_of_stray_packets_make_no_flood_of_the_others` and the two tests after it in `tests/analysis/test_hunt.py`.
