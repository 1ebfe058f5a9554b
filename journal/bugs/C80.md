# C80: a `PUT` that is repeated to one small disk has published captures deleted early

- **Found by** an independent tester of the fixes to room.
- **How it showed:** Three of four disks took 300 MB and were half empty, and the fourth took 100 MB. A `PUT` of 65 MB to the fourth got 507, with "the cluster has room for it now, so send it again". The second try cost four of eight days their captures, and got 507 too. Sent to any other node, the file was taken at once.
- **Cause:** `AskForRoom.held` doesn't say which node must hold the file, and `_fits` (`control/crowding.py`) assumes the roomiest. So the file seems to fit, its next refusal is a miss, and `Wants.ask` doubles its size. At that size most disks are tight, so `odd_machine` sees none.
- **Fix:** The request names the node that holds the file, in `held_by`, and that node's room decides. A small disk then counts as an odd machine.
- **Cost:** The tap must use another node, or `send`, as the refusal says.
- **Test:** `test_a_file_that_only_its_small_node_cannot_hold_costs_no_capture`, in `tests/placement/test_wants.py`. The tester's script passes.
