# R20: One read-only disk failed `packets`, `drill` and `--tap`

- Found by: an independent tester of the readers and exports.
- How it showed: With one disk of six read-only, all three exited 1.
- Cause: A node's failure to write scratch was taken for the whole command's.
- Fix: It is reported as a full disk is, and the team gives that node's jobs to others. Once more than two nodes, or a quarter, have no room, the command fails.
- Cost: Such a node's pieces cross the network.
- Test: `test_others_do_the_jobs_of_a_node_that_can_not_write` in `tests/kept/test_scratch.py`.
