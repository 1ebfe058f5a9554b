# T35: `send FILES --remove-sent --done` signed a day off beside a half-made copy

- Found by: an independent tester of the clients and connectors.
- How it showed: It exited 0 beside an open `b.pcap.part`.
- Cause: The folders to search came from the named files that still existed.
- Fix: They are noted before sending.
- Cost: None.
- Test: `test_a_copy_holds_the_day_back_though_the_named_files_beside_it_have_been_removed`, in `tests/client/test_done.py`.
