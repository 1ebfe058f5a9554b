# P522: Two interfaces of one tap that get the same broadcasts have a whole file refused

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Two tcpdumps captured two ports of a bridge into one tap's folder. Each port had 3,000 packets of its own, and 30, 150 or 600 broadcasts that both got. `build` refused one whole file in all three cases. It is new: release 0.7.0 counted all three exactly, and the script's files too.
- **Promise:** Sound files count, and a tap's several writers need no option (docs/taps.md). [P441](P441.md) names only a mirror's duplicates as its cost. docs/captures.md says that links with common broadcasts pass as separate taps, but a tap that worked under 0.7.0 now has such files refused for as long as it runs.
- **Cause:** Since the fix of P441, the first test of `are_shared` in `plan/matching.py` takes any eight different packets within 50 µs for a copy, however small a share of both files they are. A switch floods a frame to its ports within that time.
- **Suggested fix:** Leave frames to broadcast and multicast addresses out of that test, or ask for a share of one file when the stamps differ.
- **Fix:** That test leaves broadcasts and multicasts out, and all frames if the writers seem to run side by side, unless three quarters of them have equal stamps or three quarters of one file's packets are common. See [telling writers apart](../telling-writers-apart.md).
- **Still open:** Two interfaces' files are refused if they begin far apart, have one pattern of names, and come before their neighbours. Threads that are dealt anew look the same. The file counts if it is sent again after a neighbour.
- **Cost:** Threads that are dealt anew count twice if nearly all their packets are multicasts, or if the restart also changes the pattern of their names.
- **Tests:** `test_links_with_common_unicast_frames_count_whole` and the two after it in `tests/client/test_telling_writers_apart.py`.
- **The refusal is ended** by [the rule that counts records](../counting-records.md). The double count is only redefined: those are two records.
