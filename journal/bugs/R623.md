# R623: A light crowd hides two uploads of one size

- **Found by** an independent tester of the fixes to the analysts' answers.
- **How it showed:** Two inside hosts each upload 40,000 packets to an address, to which 150 others send one packet each in that hour. `hunt` lists only a flood of 152 sources. Release 0.7.0 has it too. This is a variant of [R602](R602.md).
- **Cause:** `_is_of_flood` in `analysis/hunt/incidents.py` spares only a link with over half of the flood's packets.
- **Fix:** None yet. A limit of 100 times the flood's average link fails on paper, since the uploads raise that average. It needs the size of a typical link, which an event doesn't carry.
- **Test:** `test_single_packets_from_a_crowd_hide_no_two_transfers` in `tests/analysis/test_hunt_crowds.py`, which is expected to fail.
