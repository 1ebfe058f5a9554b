# F1304: a file that grew after its retraction from two days was left out, and its day signed off

Status: fixed.

- **Found by** an independent tester, on `c5a8843d`.
- **How it showed:** A followed file passed midnight, was retracted from both days, and then gained 39,900 packets of the second. It was left out like the retracted file itself, and the watcher signed that day off.
- **Cause:** The first day found nothing new in it. One day's "left out" went before another's refusal.
- **Fix:** That is so only if some day has retracted exactly this file. Otherwise it is refused, and holds the sign-off. The tester's script is now right.
- **Test:** `test_one_that_has_grown_in_its_second_day_since_is_refused_and_not_left_out` in `tests/simulation/test_retractions.py`.
