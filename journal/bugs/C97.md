# C97: a day waits for a lost capture although the node with its leaves is back, and can then be given up

- **Found by** an independent tester of the cluster's core.
- **How it showed:** A capture had lost all its copies, and the node with its leaves was killed as a round began. After that node's return, `publish` kept failing, and `delete --give-up` deleted the day with its acknowledged captures. With a restart of the coordinator instead, the day was published exactly.
- **Cause:** A variant of [J77](J77.md), whose refusal advises just that return. A round that misses a leaf puts its holder in `Failure.lost_leaves` (`Runner._add` in `control/running.py`), and only a round that succeeds clears that. Neither the node's return nor `publish` does. So every later round distrusts the sound leaves, and `_silent_holders` (`control/losses.py`) sees no silent node.
- **Fix:** A round that follows one which missed captures first asks the nodes for those captures' leaves, and trusts them if they are sound. `delete --give-up` asks too, and waits until a round has tried them.
- **Cost:** One call to each of those nodes at every such try.
- **Test:** `test_the_leaves_of_a_lost_capture_are_trusted_again_once_they_are_back`, in `tests/simulation/test_present_state.py`. The tester's script passes.
