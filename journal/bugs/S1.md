# S1: a small day waited behind every stray day with more packets

- **Found by** an independent tester of the cluster under stress.
- **How it showed:** 200 packets of today reached a snapshot after 20 to 34 s, behind some 580 stray days.
- **Cause:** Rounds went by who had asked, and then by the packets that were waiting.
- **Fix:** Days that are recent, asked for, signed off or published go first, and days that came by the handful in one file go last. Within each kind the longest wait wins. The script's day now takes 2 s.
- **Cost:** In an overload, a close can wait behind a day that has waited 10 s longer.
- **Test:** `test_a_small_day_goes_before_stray_days_with_more_packets`, in `tests/placement/test_turns.py`.
