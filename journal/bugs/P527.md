# P527: One dumpcap's rotations silently lose packets that two of its interfaces both saw

- **Found by** an independent tester of the fixes to counting.
- **How it showed:** `dumpcap -i A -i B -b duration:1` captured both ports of a bridge, and was never restarted. Its files had 10,000 records. In five of six runs `build` published 4 to 414 fewer, with no refusal. In the sixth, and in all twelve that rotated by size or by packets, whole files were refused. The script loses 25 acknowledged packets on a cluster. The silent loss is new: release 0.7.0 counts the script's files and one of those runs exactly, and refuses files of the other 17.
- **Promise:** Each packet record counts once, and no acknowledged packet is lost (docs/captures.md). The same records all count if they are in one file.
- **Cause:** dumpcap writes its interfaces' packets in turns. So a file can end with one interface's packets of some time, and the next begin with the other's. `_hashes` in `capture/prints.py` leaves out the interface, so `plan/matching.py` pairs those as a restart's overlap.
- **Suggested fix:** Never pair packets of two interfaces if both files describe the same interfaces. Also ask, as for one tick, that frames repeat no more around an overlap than within it.
- **Fix:** A print's hash has the number of its pcapng interface, so two interfaces' packets never pair. If both files describe several interfaces, `are_shared` tells them apart too.
- **Cost:** A brief overlap counts twice if dumpcap is restarted with its interfaces in another order. An overlap of such a file with a pcap file is refused, and no longer joined. The three quarters of `plan/sharing.py` know no interfaces, so rotations that 0.7.0 refused may still be refused. The fix wasn't tried with a real dumpcap, or by an independent tester.
- **Test:** `test_one_writers_rotation_between_two_interfaces_turns_loses_nothing` in `tests/client/test_two_interfaces.py`. The double count is an expected failure of `test_a_restart_may_give_an_interface_another_number`.
- **Redefined, and not mended,** by [the rule that counts records](../counting-records.md): the frames still count twice, as two records. Its test has gone.
