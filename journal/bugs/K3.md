# K3: three checks were made to avoid what failed

Status: open in part. Rank 2.

- **Found by** a review of the project's own records.
- **The metrics' test waits out passing reports** of slow nodes, bad links and the like (7ccfcd5b). It still does, so that its alerts are checked in every run. It now keeps each report that the earlier test would have failed on, and `test_no_sound_node_is_reported_even_for_a_moment` demands that there be none. That test is expected to fail now and then on a busy machine.
  **An attempt to find the cause failed.** The test passed in 71 runs of 71, some on cores that 60 starved nodes shared. Two clusters of four nodes were also asked for their health 1,569 times, once a second, and reported no node.
  One lead is left. When a load lifted, one node's reading of its CPU stayed at several times the others' for a few probes. `health` would name it if that lasted 15 s. Nothing was changed on a guess, so the mark stays.
- **A benchmark avoided the trigger of [J310](J310.md)** (0e654f8a). That bug's file says what became of it.
- **The hash seed was fixed,** so that a simulation follows from its seed, and no other order was ever tried. It is now a checksum of the source, so each change tries a new order, and a failure still repeats. The 1,444 tests of the simulation, placement, records, plan and releases gave the same results with the seeds 11 and 12.
