# P441: A restart with another snap length, filter or number of threads counts its overlap twice, silently

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** A second tcpdump started on loopback before the first was stopped. With another snap length, `build` published 2,233 of 1,754 packets, and with another filter 1,477 of 1,316. All six runs were wrong, and 85% or more of the common packets had other timestamps. Generated files show the same when two threads become three, or when four are dealt their packets anew: 50,000 of 40,000. With equal timestamps, all the generated cases are refused. Release 0.7.0 has it too.
- **Promise:** docs/captures.md says that a restarted writer whose overlap has another filter or snap length is refused.
- **Cause:** The first test of `are_shared` in `plan/matching.py` needs half of the common packets to have the same microsecond. The second needs whole equal frames, in three quarters of one file's packets there.
- **Fix:** The first test takes times within 50 µs. That passed the tester's script, but not a new test with another snap length: there the samples passed for different, so the files were never read. Marks are now matched by their openings within the same skew as a run's packets. Such an overlap is refused, and not joined.
- **Cost:** Threads that get eight or more of a mirror's duplicates within 50 µs need `--separate`. No independent tester has tried this fix.
- **Test:** `test_an_inexact_overlap_is_refused_though_its_writers_stamped_it_apart` in `tests/client/test_overlaps.py`.
