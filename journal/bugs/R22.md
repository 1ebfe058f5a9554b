# R22: A failed `packets` replaced its complete earlier file with a part

- Found by: an independent tester of the readers and exports.
- How it showed: A rerun after some captures had expired exited 1, and left 300 packets where 600 had been.
- Cause: The new file was put in place before the missing captures were reported.
- Fix: With captures missing, a file that exists is left alone. The message gives figures only when no port, protocol or time is asked for.
- Cost: None.
- Test: `test_a_part_of_the_packets_never_replaces_an_earlier_result` in `tests/kept/test_refusals.py`.
