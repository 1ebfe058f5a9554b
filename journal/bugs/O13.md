# O13: `health` exited 0 with lost data after a change of coordinator

- **Found by** an independent tester of the operator's tools.
- **How it showed:** It went from 2 to 0 and back while the new coordinator's first audits ran.
- **Cause:** It took no findings for no losses.
- **Fix:** The status says when a loss might not be known: before the first audits, after a holder has come or gone, while a day's records can't be read, or when audits have stopped. `health` waits up to 8 s for that to end, and then warns.
- **Cost:** `health` may take 8 s longer, and may warn during a long close that puts audits off.
- **Test:** `test_health_is_never_ok_with_lost_data_after_a_change_of_coordinator`, in `tests/simulation/test_present_state.py`. `test_health_names_a_node_that_is_switched_off_before_its_drain_has_ended` holds an audit up, and so now expects this warning too.
