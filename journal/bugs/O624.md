# O624: A sorted copy counts a file's strays twice

- **Found by** an independent tester of stray times.
- **How it showed:** A file of 3,000 packets has three more with stray times. Its tap then sends a copy from `reordercap`. That is acknowledged with 3 new packets, so the strays count twice. So did 1 stray, and 30 in 1970. With 30 or more in other days the copy was refused. Release 0.7.0 refuses all of these.
- **Promise:** docs/captures.md says that a sorted copy is caught.
- **Cause:** By reading, the main packets pass for an exact run, from which the copy has dropped the strays. Sorting has put those outside the run. `Inquiry` in `plan/inquiry.py` asks nothing more about two files that have a run in common.
- **Suggested fix:** Seek a file's strays in the other even then.
- **Fix:** Two files that begin together have no run if a stray is in both at different places. So the copy is refused.
  A copy that differs only in the order of its last few packets shares its beginning with the file, and no sample shows the rest. It is refused since the two have one length and the same sums in each hour (`plan/altered.py`).
- **Test:** `test_a_sorted_copy_counts_no_stray_again` and `test_a_copy_that_has_its_last_packets_in_another_order_is_refused` in `tests/client/test_overlaps.py`.
