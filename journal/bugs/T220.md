# T220: a lost file of dumpcap is missed if it has the last number of the run that the watcher first found

Status: fixed in 0.7.0.

- **Found by** an independent tester of the taps. It is a side effect of the fix of [T200](T200.md): commit 57bde9bf holds the day.
- **How it showed:** The watcher was first started beside a real dumpcap that was past its file 1, as after an upgrade. That run ended with file 4, and dumpcap was started again. rsync brought the new run's files 1 to 3, 5 and 6, since the ring had dropped file 4. The watcher named nothing, and signed the day off with 3,700 of 4,200 packets. It holds the day if it has seen the first run from its file 1. No clock was set back. [Taps](../../docs/taps.md#files-that-go-unsent) promises that a missing number holds its days.
- **Cause:** `_Series._adjoins` in `client/gaps.py` parts two runs only if a stretch between them begins with a number *within* the earlier stretch. The first stretch begins at the file that the watcher first found, so the new run's 1 lies below it. The new file 5 then continues the old file 4. Any gap that ends at that number is missed. By reading, so is one that ends at the last number of any other stretch that lacks its file 1.
- **First fix, since removed:** Two files are of different runs if another stretch begins or ends between them with a number no higher than the first's. The stretch that a clock was set back from doesn't count, which is what the lower bound had been for. The rule for overlapping runs ([T203](T203.md)) is taken out, since it hid gaps too.
- **What a model shows:** It draws 4,000 histories of up to four short runs, loses up to 30% of their files, and counts the gaps that 57bde9bf finds and the new code misses. These are short runs, so their numbers often coincide.

  | How the files come | Before | Without the lower bound | Now |
  | --- | --- | --- | --- |
  | In order | 35 | 4 | 0 |
  | In batches by name, with their times | 29 | 1 | 0 |
  | The same, without their times | 35 | 2 | 1 |
  | The same, and half have no packet | 58 | 33 | 21 |

  The four in order were all T203's rule. The 21 come from ordering a file without packets by its modification time, which such a copy doesn't keep. Its name alone would make gaps of whole runs when summer time ends. In that row 57bde9bf misses 144 gaps in all and imagines 459, and the new code misses 54 and imagines none.
- **Its cost:** T203 is open again. A gap still doesn't show if one run's last files and the next one's first are lost, and the numbers that are left go on without a break. Nor did it before.
- **Fix:** Names no longer decide what is called complete: the receipts do ([coverage](../coverage.md)). The lost files leave a stretch that no file covers, whatever the numbers.
- **Test:** `test_losses_that_the_names_of_files_hide`, in `tests/plan/test_coverage.py`, and for the readers `tests/analysis/test_caveats.py`.
