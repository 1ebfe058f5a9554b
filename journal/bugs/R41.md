# R41: Two stray packets make `hunt` report ordinary traffic as a flood

Status: open. Rank 1, wrong answer.

- Found by: an independent tester of the readers' fixes.
- Promise: No stray packet or small finding hides or invents another. Hours with under a quarter of the usual traffic are left out of the baseline.
- How it shows: A capture of hours 9 and 10 has no finding. With one packet in hour 0 and one in hour 3, it has a `flood` on its busiest subnet, two `change`s and a `quiet-tap`. Likewise a lone tap that dies at 08:00 gives only a `quiet-tap`, but if it then hears one packet an hour, its ordinary morning is a `flood`. As an earlier day, such a day is dropped from the baseline as too small, though it is kept without the strays.
- Cause: `analysis/hunt/search.py`, `_ordinary`, takes the lower median of the hours that have any packet. Once half of those have only strays, the ordinary hour is one packet, every hour is full, and each host's lower quartile is zero.
- Suggested fix: Leave hours with a negligible share of the day's traffic out before taking the median, in a way that one flood can't abuse: for example, hours under the least size, if any hour is above it.
- Script: `tests/finds/readers/r41_stray_packets_invent_a_flood.py`.
