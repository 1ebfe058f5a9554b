# H19: one relay that couldn't call took its whole team out of service

- **Found by** an independent tester who checked recorded histories under partitions.
- **How it showed:** Of 37 nodes, 17 sound ones were down for as long as the fault lasted.
- **Cause:** The relay with the fewest misses was chosen, and a relay never misses itself.
- **Fix:** When a relay finds most of its team silent, one of the silent is asked to relay too, and the first is then chosen last. `ask_each` likewise tries the next relay.
- **Cost:** While most of a team is really dead, one heartbeat in ten takes 1.3 s longer.
- **Test:** `test_a_relay_that_cannot_call_takes_none_of_its_team_out_of_service`, in `tests/simulation/test_one_way_links.py`.
- **Script:** It was rerun with `cluster found` after `cluster init`, and is otherwise unchanged.
