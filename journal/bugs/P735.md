# P735: Flows of equal frames make a brief overlap count twice, with no mirror

- **Found by** an independent tester of the fixes to counting. Release 0.8.0 is exact, since this came with a wider rule for [P703](P703.md).
- **How it showed:** Three packets in ten were of 100 flows whose frames are all equal, as with a short snap length, and the others all differed. The generated files had whole seconds, and 100 packets of one second in common. The day had 20,100 packets for 20,000, with no message. Of 100 random links of that kind, 15 counted 30 to 900 packets twice, and one of those had a clock of 1 µs. All were exact before that rule.
- **Promise:** An overlap counts once if its frames are clearly more numerous or more frequent than a rotation would leave in both files (docs/captures.md). Here about 70 frames were in both that come nowhere else, on a link that never gives a frame just twice.
- **Cause:** By reading, each flow is a burst that any cut would part, so `_most_parted` allows twice as many common frames as there are flows. The others come twice in all, and `are_parted_copies` compares that only with the frames that repeat, which all come more often.
- **Fix:** That rule is undone. See [P703](P703.md).
- **Test:** `test_flows_of_equal_frames_hide_no_overlap_within_one_tick` in `tests/client/test_rotating_writers.py`. With that rule it counts 20,100 packets for 20,000.
