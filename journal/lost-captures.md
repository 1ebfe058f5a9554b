# A day that has lost a capture for good

Past the tolerated losses, a day waited for its capture for ever. It couldn't be published, which P5 asks for. It couldn't be deleted, which P1 asks for.
And since a snapshot covers receipts 1 to its cutoff, even `--so-far` stopped at the lost receipt. This was decided by argument; only the last option was built.

| Option | Against it |
| --- | --- |
| Only a forced delete | One lost file of 11,000 costs the whole day |
| Publish without the file, with a label in the manifest | It breaks P2. A 0.1.0 reader ignores the label, and an export has nowhere to put it |
| Drop the receipt, and note the loss in the day's record | A 0.1.0 coordinator or a restore drops the note, and the day is then published as complete |
| **Number the lost receipts last, and make a snapshot that stops before them** | The day is never published, so it stays out of `days`, and its captures stay until it is deleted |

The last stores nothing new, so nothing can be forgotten. The receipt still holds up publication, `status --windows` shows it as not included,
and a re-send heals it in place. The one trap is an earlier request to publish, whose cutoff might no longer reach the moved receipt. It is raised to the end.

`salvage` loses nothing, yet it is not automatic, because it changes receipts' numbers. `delete --give-up` is the one way to lose an acknowledged capture
on purpose, so it needs both an audit that found a loss and a publication that is failing. A node that is merely silent is not a loss until it is drained or given up on.

Review found three faults in the first version. A salvage that reached an earlier request's cutoff was published without the lost file. On a crowded cluster its round never
started. And `--give-up` trusted any failed round, so it could delete a day that was whole. `tests/simulation/test_lost_data.py` has each.

Two neighbouring traps came out of the tests and the fault runs. A published day that had lost a capture never counted as fully redundant, so its other captures could never be deleted.
And a lost archive of receipts stopped the day's audit before it could report anything.
