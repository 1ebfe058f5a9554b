# R32: `verify --tap` reported a sound day as damaged once its captures had expired

- Found by: an independent tester of the clients and connectors.
- How it showed: It advised to restore or rebuild.
- Cause: Every `NotFound` counted as a fault.
- Fix: If the tap's sum can't be made and its captures aren't all kept, the command says that, and that it is no damage.
- Cost: None.
- Test: `test_a_tap_s_expired_captures_are_no_damage` in `tests/kept/test_refusals.py`.
