# R428: A day's second incident takes the first one's id at midnight

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** A host scans in hour 3, and again from 23:00 to 01:00. The first day's hunt gives them the ids `X` and `X-2`. The next day's gives the second scan the id `X`, so a program that files findings by id adds it to the wrong incident. In 0.7.0 all three had one id.
- **Promise:** docs/hunting.md says that what goes on through midnight keeps its `id`. Only [hunt-episodes](../hunt-episodes.md) tells of the exception.
- **Cause, before the fix:** `Writer.finding` in `analysis/hunt/findings.py` makes the id from the first day, kind and addresses. `_findings` in `search.py` numbers only the incidents of the hunted day.
- **Fix:** The addresses of what has lasted are hunted on its first day too, and it takes the id of their last incident there.
- **Cost:** One more survey, of only those rows. It has fewer earlier days than that day's own hunt had, so an incident at the edge of standing out may still shift the number.
- **Test:** `test_a_second_incident_keeps_its_id_past_midnight` in `tests/analysis/test_hunt_episodes.py`.
