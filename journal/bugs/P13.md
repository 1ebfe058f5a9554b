# P13: a capture and its pcapng copy had one identity and different hours

- **Found by** an independent tester of captures and their compression.
- **How it showed:** 203 packets for 202, or a packet in the wrong hour, by their order.
- **Cause:** The hour came from the second alone, and the identity from the second and a fraction of one whole second.
- **Fix:** Such a fraction is carried into the second. For larger ones, and for files of rule 2, a day adds nothing of a capture whose packets the other days already hold in full.
  The migration from format 1 would then have dated such a packet in a day with no receipt for the file. So that file keeps its old counts, as in [O18](O18.md).
- **Cost:** Counting rule 3.
- **Test:** `test_a_fraction_of_one_whole_second_is_the_next_second` in `tests/capture/test_doubts.py`, and `tests/releases/test_spoiled.py`.
