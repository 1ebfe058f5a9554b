# T15: `send` gave up after 240 s, not 30

- Found by: an independent tester of the taps and `build`.
- How it showed: Eight files to a stopped cluster took 240 s to fail.
- Cause: One file asks for a lease at a time, and each had its own 30 s.
- Fix: Those that waited share the failure of the one that asked.
- Cost: None.
- Test: `test_files_that_wait_for_a_lease_share_one_wait_for_a_cluster_that_is_down`, in `tests/client/test_sending.py`.
