# P528: Broadcasts that fall between two quiet interfaces' rotations silently count once

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** Two tcpdumps with `-G 4` captured two ports of a bridge into one tap's folder, and neither was restarted. Each had about two packets a second of its own, and a fifth of its packets were broadcasts that both got. Nine of 60 such taps lost one or two packets within 20 s, and nothing was refused. The script's day has 398 of 400. It is new: release 0.7.0 counted all 60 exactly, and the script's files too.
- **Promise:** Each packet record counts once, and a tap's several writers need no option (docs/captures.md, docs/taps.md). [P442](P442.md) names this cost only for interfaces that differ in under about 3% of their frames.
- **Cause:** If one interface's file ends with the broadcasts that begin a file of the other, they reach a real beginning and a real end. `Matching.is_telling` in `plan/matching.py` then needs only two frames, or one that the beginning file stamped first.
- **Suggested fix:** Don't let frames to broadcast and multicast addresses prove an overlap. See also [P522](P522.md).
- **Fix:** For broadcasts and multicasts, which a print now tells by the Ethernet address, the cooked header or the IP address. Pairs that are all of that kind are an overlap only without gaps, and if they are 100, or eight with equal stamps. The script's common frames have unicast addresses, so it still fails. A copy with multicast addresses failed before the fix, and passes.
- **Still open:** Unicast frames that a switch floods, and a subnet's broadcasts in a capture without link headers. Those two files are byte for byte a restart with two common packets, which must count once.
- **Cost:** A restart's overlap of under eight broadcasts counts twice, and one of under 100, or with a drop, is refused. The fix wasn't tried with real writers, or by an independent tester.
- **Tests:** `test_broadcasts_between_two_rotations_count_for_each` in `tests/client/test_two_interfaces.py`, and for what is open `tests/finds/taps/p528_broadcasts_between_two_interfaces_rotations_count_once.py`.
