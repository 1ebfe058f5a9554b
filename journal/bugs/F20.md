# F20: three tests ran out of time on a disk that other work had saturated

Status: one test's clean-up is fixed. No limit has changed.

- **Found by** a full run of CI beside other clusters on the same disk, with a load of up to 870 on 32 cores. Most of those threads waited for renames and syncs.
- **Cause:** By the nodes' logs, the median sync of a small piece took up to 3 s in a minute, and the worst 11.6 s. It took 0.01 to 0.02 s once the other work had stopped. No wrong answer or loss was recorded. All three pass with their files in memory.

| Test | How it failed |
| --- | --- |
| `test_faults_break_no_promise_and_planted_errors_are_caught` in `tests/faults/test_faults.py` | The copies were all back after 250 s, and 180 are allowed |
| `test_analysts_get_the_truth_while_machines_fail` in `tests/faults/test_analysts.py` | A new day had not been audited within those 180 s |
| `test_it_serves_on_while_a_real_disk_fails_under_load_and_is_replaced` in `tests/ops/test_many_disks.py` | Twenty uploads took more than 60 s |

- **A fault of the last test:** After that failure it waited for its sending thread before it told it to stop, and so ran on to its limit of 600 s. It now tells it first.

Somebody who didn't write the change has read it, and found the test as strict. Only the order of the clean-up changed.
