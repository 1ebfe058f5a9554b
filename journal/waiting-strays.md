# Stray times in a day that has expired

One packet with a wrong time could fall in a day that had expired into an archive. That day has no receipts on the site, so it refused the packet, and with it the whole of today's file ([P303](bugs/P303.md)).

| Option | Why not, or at what cost |
| --- | --- |
| Acknowledge the file without those packets | `--remove-sent` then destroys them |
| Give the day an ordinary receipt | Its number would collide with the archived ones, and a file that is sent again would count twice |
| Keep a receipt without a number until an operator takes the day back | The whole file stays meanwhile. A filler with one fixed time would keep every file of its tap for ever |
| The same, but the run that lets days expire also brings this one back | Chosen. One packet brings a day's matrices back for `keep_days` |

None of the others was built.

The waiting receipts are the ledger of a day that is off the site. So repeats, appends, overlaps and healing by a second sending needed no new rule.
Once the day is back, `control/upkeep/waiting_strays.py` offers them as a restore would. The day's captures are gone, so only samples can show that it has those packets already, as when a small old file was merged into a large new one.
A file that an upload's rules would refuse is then kept as data that no day names, and the day is marked as possibly incomplete.

The first version let every waiting stray pass that the samples didn't refuse. A small file within a large merge has no mark, so it would have counted twice.
The ordinary rule had the opposite fault, in any day whose captures had expired: three strays within five seconds got their file refused. Now both go by `are_few_strays`: under 100 packets, which are too few to be the other file, need no reading of one that is gone.
So a cutting of under 100 packets of an expired file can count twice, if it is merged into a large file of another day. Nothing that is kept tells it from wrong times.

Until then the archive's readers lack those few packets, as they lack any late file until the next run. Deleting the day deletes them.
