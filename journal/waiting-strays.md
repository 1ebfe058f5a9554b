# Stray times in a day that has expired

One packet with a wrong time can fall in a day that has expired into an archive. That day has no receipts on the site, so it refuses the packet, and used to refuse the whole of today's file with it ([P303](bugs/P303.md)).

| Option | Why not, or at what cost |
| --- | --- |
| Refuse the file whole | Today's day is published without it, until an operator takes the old day back |
| Count the file in its other days, and don't acknowledge it | Chosen. It stays on its tap and holds the sign-off, but today's day lacks nothing |
| Refuse it, and have the next run bring the day back | Not built. Today's day would wait for cron, and one file from a wild clock would fill the disks with years of matrices |
| Acknowledge the file without those packets | Not built. `--remove-sent` then destroys them |
| Give the day an ordinary receipt | Not built. Its number would collide with the archived ones, and a file that is sent again would count twice |
| Keep a receipt without a number, and have the run that lets days expire bring this one back | Built, and undone before any release |

The waiting receipts were the ledger of a day that was off the site, so repeats, appends and overlaps needed no new rule. Once the day was back, they were offered as a restore offers its own.

The wrong guess was that bringing the day back lets them be judged. It brings back the receipts, but never the captures, and nothing in a receipt tells wrong times from a small cutting that was merged into a large file. So either answer was wrong for some input:

- To count them all counted a small merged file twice. To count only those of under 100 packets still counted a cutting twice ([J460](bugs/J460.md)).
- To leave out the others lost acknowledged packets ([O521](bugs/O521.md)). Letting only strays within two seconds wait was tried too. Those were still left out if they fell in an expired file of a few seconds.

An acknowledged file in a day without captures also surprised the code around it. Giving the day up dropped it unsaid ([O523](bugs/O523.md)). Such files kept full disks full, and left no room for the take-back that would free them ([O525](bugs/O525.md)). `health` didn't show their loss ([J461](bugs/J461.md)), and the archive lacked their packets for a second run ([J462](bugs/J462.md)).

The chosen rule needs no new state, and also serves for strays that can't be compared with a capture that is gone. The cluster is left as if the file had been counted and one of its days deleted, so sending it again adds just the strays. Only strays are passed over, since a file's main part must be judged before any of it counts. An append is still refused whole, since it would stand as proof of the packets before it. A watcher sends such a file once it is closed.
