# An expiry is no deletion

In 0.7.0 an expiry left the tombstone of a deletion, and a take-back overwrote the record with the entry. Sign-offs, withdrawals and doubts were lost on the way ([O301](bugs/O301.md), [T304](bugs/T304.md), [O309](bugs/O309.md)), and watchers took the day for a deleted one ([T303](bugs/T303.md)).

**To refuse every change of an expired day** is the smallest rule. But a restore's doubt can't be refused, and a new cluster's empty day takes withdrawals before anybody knows that it is archived.

So the record stays, and only the matrix goes. `Version.joined` is the one place where a record meets an entry: for a day's next entry, for an expired day's amendment, and for a take-back.

- The tombstone still rises, since restores, sweeps and uploads under way rest on it. What taps are told, and what ends a doubt, is `Day.last_deletion`.
- An entry carries the id of each standing withdrawal. A record's sign-off ends that only if the record knows the id. Clocks can't order the two after a roll-back.
- A doubt that lasts only until some nodes are heard is marked so in an expired day's entry. Otherwise one such outage would mark years of days for good.

## Which entries stand

`Archive.standing` hides a life only if another came from its newest entry or from a later one. Readers, `--from`, `--check` and expiry all ask it.

The first fix kept the shortcut of 0.7.0, by which a day that was taken back wrote no entry while it equalled its origin. That needed three conditions, let one cluster amend another's life, and left the day out of `ARCHIVE#CLUSTER` ([O407](bugs/O407.md)).
Now every life has an entry, and an unchanged matrix's entry names the old blobs.
