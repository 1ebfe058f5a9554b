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
The second let under 100 strays pass beside any file that was gone. A cutting of that file, merged into a large file of another day, then counted twice ([J460](bugs/J460.md)), so that was undone. Nothing that is kept tells such a cutting from wrong times, and a refusal has a remedy, which a silent miscount lacks.

So strays wait only if they should need no reading: those within two seconds, or those of a file that came with `--separate`. To acknowledge the others would promise a count that can seldom be made ([J463](bugs/J463.md)).

Until the next run, the archive's readers lack those few packets, as they lack any late file. Deleting the day deletes them.
