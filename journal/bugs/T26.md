# T26: A grown file got a false share of unaddressed packets

- Found by: an independent tester of the taps and `build`.
- How it showed: "300% of packets are unaddressed".
- Cause: The whole file's count was divided by its new packets.
- Fix: It is divided by all of them.
- Cost: None.
- Test: `test_a_grown_files_share_of_unaddressed_packets_is_of_all_its_packets`, in `tests/build/test_mishaps.py`.
