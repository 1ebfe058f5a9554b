# D402: During a halt, `health` doesn't say that the copies are uncounted

- **Found by** a test of the project, once its schedule had changed. Three of 30 seeds show it on 0.7.0 too.
- **How it showed:** A cluster with lost captures restarted, and waited to hear from its last node. `health` said `halted`, which is critical, but neither `lost-data` nor `unchecked`.
- **Cause:** `health` left `unchecked` out during a halt, though no audit runs then.
- **Fix:** It gives that warning whenever the coordinator does.
- **Cost:** One more line during a halt.
- **Test:** `test_health_is_never_ok_with_lost_data_after_a_change_of_coordinator` in `tests/simulation/test_present_state.py`, unchanged. It now passes for all 30 seeds.
