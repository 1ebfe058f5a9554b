# T161: a watcher signs a day off in silence, though files that it couldn't send have been deleted

- **Found by** an independent tester of the taps.
- **How it showed:** The cluster was down, and the writer kept a ring of three files, as `dumpcap -b files:3` does. Once the cluster was back, the watcher sent what was left and signed off. The day was published as complete with 3,000 of 6,000 packets. The real dumpcap gives the same. The watcher had tried to send one of the lost files, and never named it. A sign-off is the tap's word that it has sent all of a day.
- **Cause:** `Watcher._scan` in `client/watch.py` forgets a file that has gone, even if it was never acknowledged, and `_send` drops `Vanished` without a word. While an upload waits out an outage, it doesn't scan at all. The manual warns only of tcpdump's names that repeat, and not that the day then passes for whole.
- **Fix:** None yet.
- **Test:** `tests/finds/taps/t161_unsent_files_vanish.py`.
