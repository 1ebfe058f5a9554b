# R703: What passes midnight gets a second id while its first day is unpublished

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A flood and a scan go on from 22:00 into the next day, whose first packets come before the first day is published. A follower reports each again, under a new id and with no `since`. `hunt --so-far` of both days lists each twice, and once after the publication. A day waits for an hour if no tap is listed or one hasn't signed off, so this takes no fault. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md says that what goes on through midnight keeps its `id` and is listed once in a range of days, and that `--follow` prints each new finding once.
- **Cause:** `hunt` in `analysis/hunt/search.py` takes only published days as earlier ones, so no event can have a run through an unpublished day.
- **Fix:** With `--so-far` or `--follow`, the snapshot of an unpublished day before is part of the baseline, and a note says so.
- **Cost:** That snapshot may lack a late tap's last hours, as the published day would if that tap stayed late.
- **Test:** `test_what_began_on_a_day_that_is_not_published_yet_keeps_its_id` in `tests/analysis/test_hunt_crowds.py`. The tester's script on a cluster gave one report after the fix.
