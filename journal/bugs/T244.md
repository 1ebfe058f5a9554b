# T244: a gap is missed if dumpcap is started again in the second of a rotation

- **Found by** an independent tester of the taps, as a lead. It is a side effect of the fix of [T200](T200.md), and was repeated only in tests with dumpcap's names.
- **How it showed:** The old run's file 3 and the new run's file 1 had the same second in their names. The new run lost its files 2 and 3, and the watcher signed the day off.
- **Cause:** `_Place.surely_follows` in `client/gaps.py` ordered one second's files by their numbers, so the new run seemed to have begun before the old one's last file.
- **Fix:** One second's files go by their first packets, or by their modification times if one has none.
- **Cost:** None. In the model of [T220](T220.md), with such a start in half of the runs, the misses that 57bde9bf doesn't have fall from 39 to 9. Those that were looked at have three files in one second. If the first file that the watcher finds is of that second, a whole day can still be held: in 14 of 4,000 histories, where 57bde9bf holds 509.
- **Test:** `test_a_gap_is_found_though_dumpcap_is_started_again_in_the_second_of_a_rotation`, in `tests/client/test_lost_files.py`.

[Packets' times](../writers-by-time.md) have since replaced this rule and its tests. `tests/client/test_unseen_files.py` tests that readers are told of lost files.
