# F15: the simulated site no longer followed its seed alone

Status: fixed, in the simulation and in one test.

- **Found by** a full run of CI, on a commit that had passed twice. `test_data_that_was_placed_by_node_moves_apart_and_the_truth_is_told_meanwhile[aaa aaa aaa aaa]` found "0.2 MB left to move" where it expected a healthy cluster.
- **First cause:** A node names its folder by the folder's real time of birth, and that name is in its record. So the journal's compressed batches differed by a byte or two from run to run. The scrubber pauses by the byte, which moved the schedule by microseconds and now and then changed its order. Two traces of the loop showed that, and two lists of the encoded records showed why.
- **Second cause:** In 8 of 48 such schedules the balancer was still evening out the disks 15 s after the copies were apart. That is right, and it ended about 15 s later in the one that we followed. The test took its fixed pause for the end.
- **Fix:** The simulated site numbers its folders' places, and reports no real memory or CPU. The test allows only moves at that moment, and then waits for them to end.
- **Test:** `test_two_runs_leave_the_same_bytes_at_the_same_time` fails without the first fix.
