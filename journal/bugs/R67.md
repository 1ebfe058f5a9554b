# R67: `hypersum.read` counted a rest file twice if it was named beside its matrix

- Found by: an independent tester of the readers.
- How it showed: `read(folder.glob("*"))` doubled every IPv6 and unaddressed packet.
- Cause: The matrix brought its rest, and the rest was then read as a table of its own.
- Fix: Rest files are read last, and only if no matrix has brought them.
- Cost: None.
- Test: `test_a_rest_that_is_named_beside_its_matrix_counts_once` in `tests/exports/test_pairs.py`.
