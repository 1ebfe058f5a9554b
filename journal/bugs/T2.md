# T2: The watcher counted twice with a writer that reserves room

- Found by: an independent tester of the taps and `build`.
- How it showed: A file of 1,000 packets gave 1,001, and raced files of 3,600 gave over 4,000.
- Cause: Reserved zeros finished a record, at the file's end or between two reads.
- Fix: That of [T1](T1.md). The writer's end is found before anything is read, so no read can meet a hole.
- Cost: With a hidden writer, such a file is sent when it is closed.
- Test: `test_reserved_zeros_never_finish_a_record`, `test_a_writer_that_fills_its_room_between_two_reads_leaves_no_hole`, in `tests/client/test_open_files.py`.
