# R623: A light crowd hides two uploads of one size

- **Found by** an independent tester of the fixes to the analysts' answers.
- **How it showed:** Two inside hosts each upload 40,000 packets to an address, to which 150 others send one packet each in that hour. `hunt` lists only a flood of 152 sources. Release 0.7.0 has it too. This is a variant of [R602](R602.md).
- **Cause:** `_is_of_flood` in `analysis/hunt/incidents.py` spares only a link with over half of the flood's packets.
- **Fix:** The ten largest transfers to that address are set against the rest of the flood. If they have over half of its packets, each that has a hundred times the rest's average link is listed. A limit on the whole flood's average failed on paper, since the uploads raise that average.
- **Cost:** A flood's few heavy sources are listed beside it. Over about a dozen equal uploads amid a crowd are the flood, since nothing in the counts tells them from bots.
- **Tests:** `test_single_packets_from_a_crowd_hide_no_few_transfers` and the next in `tests/analysis/test_hunt_crowds.py`.
