# C401: After a machine's restart, a live tap's appends keep two copies on one machine

- **Found by** an independent tester of the core.
- **How it showed:** Three machines have two nodes each, with default settings, and a watcher follows a growing file. One machine is off for a few seconds. Long after it is back, every new append still goes to the other two, as it did after 105 s in the longest run. Each lies like that until the next audit. When those two machines lose their disks, the newest acknowledged appends are gone, and the day can't be published. Without the restart nothing is lost.
- **Promise:** README.md and docs/taps.md say that an acknowledged capture outlasts any two machines. docs/placement.md lets copies share a machine only if too few are up, have room and can be reached. Here all were.
- **Cause:** `Lasting.place` in `control/uploads/append_placement.py` keeps a tap's placement for as long as its nodes are usable, and each append prolongs it. Only a new layout or a new term ends it, and a node that goes down and comes back makes neither. So a placement that was the best during an outage is never judged again. By reading, a machine with three nodes can get all three copies.
- **Fix:** A placement whose copies share a machine serves one upload, and is not kept.
- **Cost:** While one of three machines is away, a tap's appends are placed one by one, and so go to more nodes.
- **Test:** `test_a_live_tap_uses_a_machine_again_once_it_is_back` in `tests/placement/test_captures_stay_apart.py`.
