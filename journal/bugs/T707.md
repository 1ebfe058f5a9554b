# T707: A stray among a followed file's first few packets hides a gap

Status: ended in release 0.10.0 by [one span for each file](../file-spans.md). `test_a_stray_in_an_early_copy_that_was_sent_hides_no_gap` now passes. What follows is of release 0.9.0.

- **Found by** an independent tester of the clients and connectors.
- **How it showed:** A tap lacks its files from 11:00 to 20:00. The second packet of its file of hour 10 is dated at 19:59:59. A watcher first sent that file when it had five packets, and it then grew to 3,601. The day was signed off and published with no caveat. With 30 packets at the first sending, readers are told of the nine hours. A stray in the day before hides an earlier gap in the same way, and one in the next day invents a second writer. Release 0.7.0 has it too.
- **Promise:** docs/captures.md says that strays neither make nor hide a gap, unless they are in a file's own hours or the hour next to them.
- **Cause:** A stray needs ten times as many other packets, so it is real time in the early copy's receipt. `Coverage.adding` in `plan/coverage.py` joins the finished file's time to that, and never takes it back. [T706](T706.md) has the same root. In [H606](H606.md), the stray is alone in a later append.
- **Fix:** A watcher waits up to five minutes before it sends a short open file that has several runs of hours and can't yet show which is stray. A tap with ten more packets in that time leaves no such receipt.
- **Cost:** A quiet link's packet that follows an empty hour in a short file may wait five minutes, once.
- **Still open:** The early copy may have nothing but the stray, stay that short for five minutes, or be sent by hand. Waiting for a file's second packet too was built and dropped, since it delays every lone packet of a replay. It is left to try to have the finished file replace its early copies in `Coverage`.
- **Tests:** `tests/client/test_early_strays.py`, whose last test is expected to fail.
