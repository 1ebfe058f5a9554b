# R1: `drill` and `packets` returned another file's packets

- Found by: an independent tester of the readers and exports.
- How it showed: Two files began with the same packet, and their appends were compacted. An older version then gave the first file twice.
- Cause: The stand-in for a compacted append was the first receipt with the same tap and first packet, and was checked only against itself.
- Fix: The stand-in must cover the append's receipt number, and the identity after the append's last packet must be the append's own.
- Cost: None.
- Test: `test_a_compacted_append_is_read_from_its_own_file` in `tests/kept/test_order.py`.
