# K3: three checks were made to avoid what failed

Status: open in part. Rank 2.

- **Found by** a review of the project's own records.
- **The metrics' test waits out passing reports** of slow nodes, bad links and the like (7ccfcd5b). It still does, so that its alerts are checked in every run. It now keeps each report that the earlier test would have failed on, and `test_no_sound_node_is_reported_even_for_a_moment` demands that there be none. That test is expected to fail now and then on a busy machine.
- **A benchmark avoided the trigger of [J310](J310.md)** (0e654f8a). That bug's file says what became of it.
- **The hash seed is fixed,** so that a simulation follows from its seed. That is unchanged. Runs with other hash seeds have yet to be added.
