# The table follows a change of credit

**The problem.** Tap a sends an early copy of 50 packets, b a file of 750 that begins with those, and a then its own file of 350. The early copy is now part of b's file, so `plan/credit.py` gives b its credit.
At first the table's rows stayed with the sender. `taps` said 750 and 350, and the table 700 and 400, also after a rebuild. Random questions against an independent count found it.

| Option | What it reads | If the early capture has expired | |
| --- | --- | --- | --- |
| Leave the rows, recount `--tap`, and warn | The tap's captures, for each question | Wrong | Built in 9c6057ff, and removed. Bytes and lists by tap stayed wrong |
| Make the table again | All the day's captures, as the pass did in 8.4 minutes on 219 nodes | The day loses its table | Kept only as the usual answer to a table that doesn't fit |
| Subtract the rows, and add them again | The early capture | Impossible | Tiles can't subtract |
| Never move a credit that the table has | Nothing | Works | A tap's packets would depend on the order of arrival |
| **Stamp the later, equal packets with the new tap** | One piece of the new file, twice | Works | Chosen |

Only the first and the last were built.

**How it works.** A tap gives up an early copy only once another of its files has added the same packets again. Those give the same rows and minutes. So the step that adds that file counts it in two parts, and stamps the shared part with the tap that gained the credit (`plan/restamping.py`).
The whole table is then checked against the receipts as they are now, before it is committed.

`Table.credits` says under which tap the table has each credited receipt, so a new coordinator finds the same debt. A step that has one takes all the snapshot's receipts, and no reader sees a table until it is whole.
`Receipt.sent_by` stays, since `credits` and the notes of equal files go by it.

**Evidence.** In 778 builds of random histories, with three taps and beginnings of 10, 30 and 50 packets, every table equalled an independent count by credited tap. 24 steps exchanged rows, and none started afresh.

**What is left.** If the step's receipts don't have those packets, or their share has changed because a capture is lost, the table is made again. Where captures have expired too, it can't be: the new version's table stays unfinished, and questions that need it are refused.

## Changed tests

`test_the_check_refuses_a_table_that_differs_from_a_receipt[tap]` required that rows stay with their sender. It now requires that a table with them there is refused.
`test_each_tap_has_its_own_packets_if_their_files_begin_alike` accepted wrong rows with a caveat, and now accepts only right ones.
