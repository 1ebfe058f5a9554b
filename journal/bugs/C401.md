# C401: After a machine's restart, a live tap's appends keep two copies on one machine

- **Found by** an independent tester of the core.
- **How it showed:** Three machines have two nodes each, with default settings, and a watcher follows a growing file. One machine is off for a few seconds. Long after it is back, every new append still goes to the other two, as it did after 105 s in the longest run. Each lies like that until the next audit. When those two machines lose their disks, the newest acknowledged appends are gone, and the day can't be published. Without the restart nothing is lost.
- **Promise:** README.md and docs/taps.md say that an acknowledged capture outlasts any two machines. docs/placement.md lets copies share a machine only if too few are up, have room and can be reached. Here all were.
- **Cause:** `Lasting.place` in `control/uploads/append_placement.py` keeps a tap's placement for as long as its nodes are usable, and each append prolongs it. Only a new layout or a new term ends it, and a node that goes down and comes back makes neither. So a placement that was the best during an outage is never judged again. By reading, a machine with three nodes can get all three copies.
- **Suggested fix:** Don't keep a placement whose copies are on fewer machines than the cluster offers, which `_Choice.doubled` already tells. `assembly.lost_nodes` could refuse such copies too while other machines are usable, since it now counts only nodes and zones.
- **Fix:** None yet.
- **Test:** `tests/finds/core/c401_appends_keep_sharing_a_machine_after_its_return.py`. A run misses the loss if an audit comes between the last append and the fault.
