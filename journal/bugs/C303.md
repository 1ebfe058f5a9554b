# C303: A healed day loses its bytes for good

- **Found by** an independent tester of the core.
- **How it showed:** A lost capture was sent again, and `health` said ok. No pass ran, and the captures expired. A lost shorter copy did the same with no alarm.
- **Cause:** A pass stored `lacks` for a loss that could pass, and only a new snapshot cleared it.
- **Fix:** Such a pass just fails, and is tried again as soon as the loss ends. A longer copy adds a lost one's packets. What 0.7.0 has stored is cleared while the captures are kept. See [passes after a loss](../passes-after-a-loss.md).
- **Cost:** The day's other captures stay until the file is back, or the operator deletes them.
- **Test:** The first, second and fourth of `tests/simulation/test_table_losses.py`. `test_a_day_says_so_if_a_capture_is_lost_before_its_pass` asserted the stored `lacks`. It now asserts that the status and a reader both name the capture.
