# R602: A light crowd of 100 sources still hides an upload

- **Found by** an independent tester of the taps and the analysts' answers.
- **How it showed:** An inside host uploads 15,000 packets to an address, to which 120 other hosts send one packet each in that hour. `hunt --all` lists only a flood that "heard from 121 sources". No finding names the host or its packets. With 80 others it lists the transfer. A download of 30,000 packets is hidden by 150 single packets in the same way. Release 0.7.0 has it too.
- **Promise:** docs/hunting.md says that one link that has most of a rise in packets stays a transfer. Here it has 99%. This is a variant of [R521](R521.md).
- **Cause:** `_is_of_flood` in `analysis/hunt/incidents.py` spares a transfer only if the flood `is_lopsided`, which one of the rule about peers never is. That flood's `packets` include the transfer's own, so it explains one of any size.
- **Fix:** A flood of a host's sources explains no link that has over half of its packets.
- **Cost:** Such a source of a flood is listed beside it.
- **Test:** `test_single_packets_from_a_crowd_hide_no_transfer` in `tests/analysis/test_hunt_crowds.py`.
