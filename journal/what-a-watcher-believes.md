# What a watcher believes of a file

## It comes from the reading that was sent

A watcher looked at a file again after its upload, for its digest, its first packet and its length. Each look could find another file ([T310](bugs/T310.md), [T311](bugs/T311.md), [T312](bugs/T312.md), [D310](bugs/D310.md)).
Now a cut leaves one frozen `Reading`, and nothing else is believed. A seeded test writes, closes, opens, lengthens and renames a file around each step of its uploads. On 0.7.0, 2 of 16 seeds removed packets that were never counted.

One option was to check before a removal that no whole record lies after the mark. That is one more look afterwards, and leaves the debts wrong.

## A file is known by more than a filler

A recorder may begin each file with one record ([D309](bugs/D309.md), [P308](bugs/P308.md)). A debt's key must not change while its file grows, or the file seems to have gone.

| Option | Verdict |
| --- | --- |
| The first packet that is no stray | Whether one is a stray changes as the file grows |
| The identity after 100 packets | A short file has none, and `rsync --inplace` can show a mix of two captures there |
| Pass over second 0, and add the identity after the first jump in time among 100 packets | Chosen. A head can only grow, and a busy file keeps the head that older notes have |

After a deletion the watcher counts files as the cluster does, by their first 100 packets. It counts files that are shorter and share a filler as one, where the cluster counts each. So their day needs `send --done`, and is never signed off early.

## Debts are taken, and never written away

Each start joins the debts of all notes of its folders ([T305](bugs/T305.md), [D311](bugs/D311.md)). A debt that was paid under other notes must not return.

| Option | Verdict |
| --- | --- |
| Copy debts, and trust the list of sent captures | That list keeps 10,000, and the notes that first had the debt never hear of its payment |
| Delete the debt from the other notes | A running watcher has them locked, and another cluster's must keep it |
| Note what was taken, and let its source give it up at its next start | Chosen. Each watcher writes only its own file, in one transaction |

Only a first start takes from other hosts' notes, since hosts that share a home folder often have the same paths. Two watchers that share one notes folder and the same paths pass for one machine's if their host names are equal, or their disks are clones. A restart of one may then hold a day needlessly.
