# T190: on NFS, a day is signed off early if two writers share a folder

Status: fixed in 0.7.0.

- **Found by** a review of the manual's caveats. It was repeated on a real cluster, with a watcher that may not take a lease. NFS itself was tested only with a stand-in.
- **How it showed:** One writer's open file had 8 packets of Monday, and another's newer file had Tuesday's. The watcher signed Monday off within 10 s, though the first writer could still have had packets of it in its buffer. Such packets are sent when they are written, and make a new version, so none is lost. `--remove-sent` removes nothing without the kernel's word.
- **Cause:** Where Linux won't say whether a file is open, the watcher took it for closed once its folder had a newer one ([watching-tcpdump](../watching-tcpdump.md)). That is also so on a local disk, for a watcher that is neither root nor the file's owner.
- **First fix, since removed:** Such a file holds the sign-off of every day from its own on, until a newer one has the same name but for a timestamp, or the counter of tcpdump or dumpcap (`client/series.py`). Any other number may be a writer's own.
- **Options that failed:** Taking numbers for counters unless they looked like a writer's let `port-1.pcap` and `port-2.pcap` pass for one writer's, and so did any nine writers with a file each. A writer that has been silent for a day may not have stopped. Never signing off without the kernel's word is safe, but would leave every day of such a tap to `send --done`.
- **Its cost:** A stopped writer's last file holds the sign-offs until it is moved away. So does each file of a writer whose names have only a bare number, such as `23.pcap`. The watcher names the file after five minutes.
- **What that left open:** `20270104-01.pcap` beside `20270105-02.pcap` has the names, bytes and times of one writer that puts the hour in its names, so no rule can tell that these are two ports. The same goes for writers that are told apart only by six digits or more, or by a number straight after `.pcap`.
- **Why names could not settle it:** The NFS client sees only names, bytes and times, and tcpdump takes no lock. Reading two digits after a date as a writer's number would make each hourly `%Y%m%d-%H` file wait for the next day's of that hour, so every such day would be published before its sign-off.
  Two writers' files may overlap in time, but so do the modification times of one writer's copies, and a quiet port's file may overlap none. That sign would hold sound days for good, and still miss this case.
- **Fix:** Names no longer decide what is called complete: the receipts do ([coverage](../coverage.md)). A day may still be signed off while a writer has some of it in a buffer, but its readers are told of the stretch that is missing, until the late packets make a new version.
- **Test:** `test_losses_that_the_names_of_files_hide`, in `tests/plan/test_coverage.py`, and for the readers `tests/analysis/test_caveats.py`.
