# P528: Broadcasts that fall between two quiet interfaces' rotations silently count once

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Two tcpdumps with `-G 4` captured two ports of a bridge into one tap's folder, and neither was restarted. Each had about two packets a second of its own, and a fifth of its packets were broadcasts that both got. Nine of 60 such taps lost one or two packets within 20 s, and nothing was refused. The script's day has 398 of 400. It is new: release 0.7.0 counted all 60 exactly, and the script's files too.
- **Promise:** Each packet record counts once, and a tap's several writers need no option (docs/captures.md, docs/taps.md). [P442](P442.md) names this cost only for interfaces that differ in under about 3% of their frames.
- **Cause:** If one interface's file ends with the broadcasts that begin a file of the other, they reach a real beginning and a real end. `Matching.is_telling` in `plan/matching.py` then needs only two frames, or one that the beginning file stamped first.
- **Suggested fix:** Don't let frames to broadcast and multicast addresses prove an overlap. See also [P522](P522.md).
- **Fix:** A short run counts for each file if it has only broadcasts, if a third file shows that one writer goes on beside the other, or if the names give two interfaces. `build` waits for such a third file. See [telling writers apart](../telling-writers-apart.md).
- **Still open:** On a cluster, unicast frames in two files that name no interface and come before both their neighbours. Those are byte for byte a restart with two common packets, which must count once, so no fix is left. Three of 200 generated taps lose one packet so. In two, the later file's pattern had an earlier file, but at no time of the other's, as when two names take turns.
- **Cost:** A restart's overlap of under eight broadcasts counts twice, and one of under 100, or with a drop, is refused, unless it goes on in a neighbouring file.
- **Tests:** `test_unicast_frames_between_two_rotations_count_for_each` in `tests/client/test_telling_writers_apart.py`, which has expected failures for what is open, and `test_broadcasts_between_two_rotations_count_for_each` in `tests/client/test_two_interfaces.py`.
- **The loss is ended** by [the rule that counts records](../counting-records.md). The double count is only redefined: those are two records.
