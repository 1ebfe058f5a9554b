# D1102: thinned earlier days made `hunt` invent floods

Status: fixed.

- **Found by** a tester of the table's readers, before its release.
- **How it showed:** Routine traffic was a flood "against under 600 on earlier days". Once that was fixed by the hour, it was still a flood of a minute.
- **Cause:** A profile took a destination's hours from its minutes, and a thinned day keeps those only for busy destinations. A minute that had gone counted as empty.
- **Fix:** On a thinned day the hours come from the rows, which costs one more scan. A minute that has gone is taken to have had the hunted day's busiest, less all by which the hunted hour is the larger (`hunt/thinned_days.py`).

| For a minute that has gone | Why not |
| --- | --- |
| Leave thinned days out | By default the day a week before is just the one that is thinned, so every weekly burst would be news |
| Take its whole hour | A steady subnet's hours would hide any flood of under three hours' traffic |
| Always take an hour that is too small for a record to have had 600 packets | One thinned day would hide every quiet host's flood of under 1,800. It is done only if all earlier days are thinned |

A weekly burst of 240 to 600 packets was still a flood if only the thinned day had it, since a profile records no hour of under 600. So was a burst that had moved to another hour.
Now whatever would stand out beside empty minutes gets its exact hours from the rows, and is judged again. Any hour of the thinned day that has twice the hunted day's may have held the burst. Exact hours also show a small flood where all earlier days are thinned, which the last option above hid.

- **Cost:** Beside a thinned day, the measures of minutes are judged twice, and up to 833 hosts' rows are read for each. A quiet host's flood is hidden if another hour of the thinned day had a third of its size more, and twice as much.
- **Test:** `test_a_hunt_has_every_destinations_hours_after_its_minutes_have_gone`, and `test_a_routine_burst_is_no_flood_beside_thinned_days` with the five after it, in `tests/analysis/test_table_edges.py`.
