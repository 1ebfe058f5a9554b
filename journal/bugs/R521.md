# R521: An upload passes for a flood of its destination, and its sender is named nowhere

- **Found by** an independent tester of the fixes to the watchers and the analysts' answers.
- **How it showed:** An inside host uploads 15,000 packets to an outside address, to which 30 other hosts send 100 each in that hour. `hunt --all` lists only a flood of the outside address, and no finding names the host. A download of 30,000 packets beside five of 3,000 likewise becomes a flood with no `peer`. Release 0.7.0 lists both transfers.
- **Promise:** docs/hunting.md reports a transfer when one link has most of a rise in packets. Here it has 83%.
- **Cause:** It came with the fix of [J307](J307.md). `with_busiest_peer` in `analysis/hunt/events.py` calls the receiver's event a flood once the other sources have an eighth of it, also if the receiver is outside. `_is_of_flood` in `incidents.py` then drops the sender's own transfer as a part of that flood.
- **Fix:** `with_busiest_peer` always keeps the transfer, and adds a flood for the other sources. That flood explains no transfer that has most of its rise.
- **Cost:** A flood of which one source has most is two findings: the flood, and that source's transfer. The flood's `value` counts both.
- **Test:** `test_a_transfer_is_named_beside_a_smaller_crowd` in `tests/analysis/test_hunt_episodes.py`.
