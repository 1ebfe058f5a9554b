# T190: on NFS, a day is signed off early if two writers share a folder

Status: open, where the writers' names look like one writer's. Otherwise it is fixed.

- **Found by** a review of the manual's caveats. It was repeated on a real cluster, with a watcher that may not take a lease. NFS itself was tested only with a stand-in.
- **How it showed:** One writer's open file had 8 packets of Monday, and another's newer file had Tuesday's. The watcher signed Monday off within 10 s, though the first writer could still have had packets of it in its buffer. Such packets are sent when they are written, and make a new version, so none is lost. `--remove-sent` removes nothing without the kernel's word.
- **Cause:** Where Linux won't say whether a file is open, the watcher took it for closed once its folder had a newer one ([watching-tcpdump](../watching-tcpdump.md)). That is also so on a local disk, for a watcher that is neither root nor the file's owner.
- **Fix:** Such a file now holds the sign-off until a newer one has the same name but for times and counters (`client/series.py`). A short number is the writer's own if it follows a word directly, as in `eth0`, or precedes a date. More than eight names that are like no other are taken for one writer's, as `trace1.pcap`, `trace2.pcap` and so on are.
- **Cost:** A stopped writer's last file holds the days up to its last write, until `send --done`. So does a file of one writer whose names fit no pattern. The watcher names the file after five minutes.
- **Still open:** `port-1.pcap` beside `port-2.pcap` has the names, bytes and times of one writer that has rotated, so no rule can tell them apart. A writer that has written nothing for a whole day is taken to have stopped, since one stray file would otherwise hold every later day.
- **Test:** `tests/client/test_shared_folder.py`, whose case `port-1.pcap` is expected to fail.
