# O44: a restore forgot the nodes whose ids begin with a newcomer's

- **Found by** an independent tester of the operator's tools.
- **How it showed:** `w1` joined during the halt, and `w15`, which was off, left the roster.
- **Cause:** The halted catalog's own keys were deleted as prefixes.
- **Fix:** The restored keys that such a deletion covers are written again.
- **Cost:** None.
- **Test:** `test_a_node_that_joins_during_the_halt_costs_none_whose_id_begins_like_its_own`, in `tests/simulation/test_absent_witnesses.py`.
