# T161: a watcher signs a day off in silence, though files that it couldn't send have been deleted

- **Found by** an independent tester of the taps.
- **How it showed:** The cluster was down, and the writer kept a ring of three files, as `dumpcap -b files:3` does. Once the cluster was back, the watcher sent what was left and signed off. The day was published as complete with 3,000 of 6,000 packets. The real dumpcap gives the same. The watcher had tried to send one of the lost files, and never named it. A sign-off is the tap's word that it has sent all of a day.
- **Cause:** `Watcher._scan` in `client/watch.py` forgets a file that has gone, even if it was never acknowledged, and `_send` drops `Vanished` without a word. While an upload waits out an outage, it doesn't scan at all. The manual warns only of tcpdump's names that repeat, and not that the day then passes for whole.
- **Fix:** The notes keep each file from when it is first seen with a packet until it is closed and acknowledged (`client/owed.py`). It is known by its tap and its first packet's time, so it may be renamed or compressed. If it goes or is overwritten meanwhile, it is named, and holds the days from its first packet's to the one on which it was missed, until it is back. A ring drops its oldest file first, so that covers the files that came and went unseen while the watcher was stopped or held up. [T165](T165.md) to [T171](T171.md) led to [the present rule](../debts.md).
- **Cost:** A read of each changed file's first packet, and two small writes to the notes for each file. A file that is taken away unsent on purpose leaves those days to `send --done`. Nothing can show a file that came and went while the watcher had seen no unsent packet, unless dumpcap numbered it.
- **Test:** `test_a_file_that_goes_unsent_is_named_and_holds_its_day_until_it_is_back`, in `tests/client/test_lost_files.py`.
