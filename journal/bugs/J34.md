# J34: the simulated operator overrode restores unasked

- **Found by** a review of the project's own records.
- **How it showed:** It gave `--without` for every node after any rollback of under 2 s, and nothing looked at the days' marks.
- **Cause:** The check had been loosened for [J26](J26.md).
- **Fix:** It overrides only after a refusal, with the number that names, and only where the manual admits one: under half a second, retired nodes, or [two control disks of a tiny cluster](O20.md). A mark without an override breaks the check.
- **Cost:** None.
- **Test:** `test_any_history_of_a_set_of_captures_gives_its_matrix`, in `tests/simulation/test_schedules.py`.
