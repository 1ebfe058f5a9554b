# N1207: `health` went on warning of copies on one machine after those had been deleted

- **Found by** a simulated test, once the fix to [N1202](N1202.md) replaced such copies by a checkpoint.
- **How it showed:** Every blob was on three machines, but `status` said that the data survives the loss of one, for all 80 s that we watched.
- **Cause:** Only an audit of a whole group raises that number. A group whose copies lacked room to move apart had no trouble, and so got no audit when they went.
- **Fix:** A group whose number is below the cluster's is audited again in turn, as one with trouble is.
- **Cost:** While copies lack that room, up to 100 such groups are audited in each `audit_every_s`.
- **Test:** `test_one_machine_without_room_stops_the_uploads_and_costs_no_capture` in `tests/placement/test_captures_stay_apart.py`, which failed without it.
