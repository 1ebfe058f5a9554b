# O8: `delete --captures` deleted the captures of a lost matrix

- **Found by** an independent tester of the operator's tools.
- **How it showed:** After the loss of a tile and a few captures, it deleted the other 17, and re-sends could no longer heal the day.
- **Cause:** It asked only whether the matrix had once been seen with all its copies.
- **Fix:** The newest version must have them by a current audit, and the holders are asked once more. A lost matrix is refused with that reason.
- **Cost:** It waits while a copy of the matrix is on a silent node.
- **Test:** `test_the_captures_of_a_lost_matrix_are_not_deleted`, in `tests/simulation/test_present_state.py`.
