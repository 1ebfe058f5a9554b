# O529: After a trial has refused a file, `health` still calls for room for it

- **Found by** an independent tester of the fixes to the archive, restores and full disks. It came with the fix of [C304](C304.md). Release 0.7.0 had no trials.
- **How it showed:** A merge lacks room, and its trial refuses it for sharing packets. `send` says so and ends. For about a minute, `health` exits 2, says that the file has yet to be compared, and advises adding nodes or deleting old days. Neither would help.
- **Promise:** docs/placement.md says that `health` names a file that gets no room, and the reason.
- **Cause:** The first trial runs out of rounds, and leaves a request with the answer `UNCOMPARED` in `control/upkeep/room_requests.py`. The second trial's refusal never ends that request.
- **Fix:** A trial that refuses a file tells the coordinator, which ends that tap's request for it. The refusal may come from the node's own reading, so the coordinator can't see it by itself.
- **Cost:** One call for each such refusal.
- **Test:** `test_health_calls_for_no_room_once_a_second_trial_has_refused_the_file` in `tests/placement/test_room_unused.py`.
