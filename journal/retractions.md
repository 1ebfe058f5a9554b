# Taking a file out of a day

## The problem

Up to 0.9.0 the only remedy for one wrong file was to delete its day and send it all again. By then all 40 taps have removed their files. A trial of the manual showed it, and the counting rule's refusals named the same remedy.

## How the packets go

The options were weighed by reasoning, and only the last was built.

| Option | Where it fails |
| --- | --- |
| Subtract the file's leaves | Counts are unsigned in every loop, and an emptied cell must vanish from indexes and summaries. Files that share its beginning must be counted again anyway |
| Delete the day, and offer the other receipts again as a new life | It reuses the rules for restores and archives. But readers lose the day meanwhile, taps send theirs again, and a crash in between loses every capture |
| Make the receipts void at once, and publish later | A rebuild can be called off, and the published matrix would then disagree with its receipts for good |
| **Record the word. Add the day up from nothing without those receipts, and make them void in the commit that swaps the pointer** | Chosen. The day is consistent at every moment, and `verify` needs no change |

A published day takes the path of `rebuild`, for its steps, its check for room and its hold on expiry. An open day would be published by that, so it gets only the flag `Day.retracting`, which starts its next round from nothing.
Until the swap, an upload that begins like the file waits. Otherwise the right tap's equal file would be acknowledged as a duplicate, removed, and then lost with the wrong one. That is the commonest correction, and `test_no_file_is_acknowledged_for_packets_that_are_about_to_go` holds it.

## Without captures

The table knows each row's tap and hour, so a whole tap can go after its captures have expired. We call that *sifting*. A task for each of the table's tiles drops those taps' rows, and makes leaves of what is left: one of the table, and one of links for each hour. Two ordinary rounds add those from nothing.

Rewriting tiles in place, as thinning does, would add nothing twice. But the links' tiles are cut elsewhere, in 25 periods, and have summaries and indexes that only a round makes. With leaves, the usual checks hold both results against the receipts that stay, and a mismatch calls the work off. Links and table are swapped in one commit, and only with all their copies.

On a generated day of 20 million packets and 8 taps, in a folder with 3 shared cores, one run each: `build` took 4.7 s, retracting a tap from the files 6.7 s (17 s of CPU), and a second tap from the table 7.0 s (8 s of CPU).

In a cluster a sifting at first took 75 s, however small the day. Tables stand still for a round that somebody awaits, and this round adds a table, so it waited for itself. No table now stands still while a sifting runs.

## Which receipts are one file

At first they were those of one tap, name and beginning. A trial showed both ways in which that fails. A followed file that was renamed while open went only in part. And a spoiled file took along the sound one that had been sent under its name. Receipts are now joined by what they are: an append with what it continues, and a reading with a longer one of its name that it begins. The word lists the tap's other files of that beginning as *spared*.

A file's id was then made of its tap and its shortest reading. But that reading may count again under another name. It got the id of the standing word, so no new word was said, and the command reported a retraction that had changed nothing. The id now has that reading's name too.

## A file that two taps have sent

A trial sent a file as the wrong tap, then as the right one with `--remove-sent`, and then retracted the wrong tap. That deleted the only copy of an acknowledged file, since an equal upload left no trace.

| Option | Where it fails |
| --- | --- |
| Warn at every retraction | It comes after the loss, and can't say whether there is one |
| Give the equal upload a receipt | A day has one receipt for each key. Each such upload would also store its bytes again, and make a version |
| Pass the receipt to the other tap | That tap may have the other `--mirror` setting, and a sifting can't move rows between taps. And the file itself may be what is wrong |
| **Note the upload under a key of its own, and refuse without `--equal-too`** | Chosen. It costs one small key for each such file |

Neither an archive nor an earlier release has such notes. Their receipts were at first retracted without a question, which left the loss open. A receipt that came from either now always needs `--equal-too`.

## Where the word is kept

The [design](format-7.md) put it in the day's record. Every receipt writes that record, and a tap's day has 1,440 files of about 200 bytes each. So each word has a key of its own, `retracted/DAY/FILE/TURN`, which never changes.
A restore unites such keys. At first the highest turn then stood, but each history numbers its own: a retraction lost to another history's earlier retraction and undoing, and the file counted again. Now the latest word stands, and gets a higher turn if it needs one. The restore then skips retracted receipts when it offers a history's again, and adds a day up again if it still has one. The word is about a file and not about a life of the day, so it outlasts deletions, and needs no order against them.

## If the file comes again

| Option | Where it fails |
| --- | --- |
| It counts again | A second `build` of the same folder, or a watcher that has lost its ledger, silently undoes the correction |
| Bar only its very packets | A watcher whose appends are refused follows the file afresh, at another length |
| Bar whatever begins like it | The right file often does, as a merge or a repaired copy |
| Let `--separate` through | That is often a watcher's standing option |
| **Bar its packets, and its name with its beginning, for its own tap. `--undo` lifts that** | Chosen |

A file that had both grown and been renamed passed that bar. So a tap's upload is also refused if it begins with all the retracted packets, and would add them again. The word has their number, and the uploader reads its own identity there, only if the two begin alike. A repaired copy parts from the file sooner, and counts. A file that is known only by the digest of format 1 bars whatever its tap sends with its first packet.

The first case is answered as a copy, so that watchers of earlier releases keep the file and sign off. The second has packets that nothing has counted, so it is a refusal.

## Archives

A later version of a life must have every file of the one before, or it begins a branch. It may now lack those that its manifest lists as retracted. The rule also runs backwards: a version that has a file which the archive's has retracted doesn't go on from it. So a site that goes back to old disks can't put the file back, however high its version.
Two of nine seeds of a day's life found that this wasn't enough. A second archive had missed the retraction, and got the day again two lives later. Its readers were refused, since the old life might have replaced the new one's files. So a word now notes the life in which it was said, which shows the order.
`archive --withdraw` is one more verdict, on every life of a day. It is for a wrong day whose captures are gone.

## What the other history has acknowledged

An upload that equals a counted file is acknowledged without a receipt, so a restore that offers only receipts again forgot it ([E1102](bugs/E1102.md), [N1201](bugs/N1201.md)).

| Option | Outcome |
| --- | --- |
| Offer the other history's receipt again | Not enough by itself. The retraction deletes the capture within seconds, and often every copy |
| **Let the history that has the file stand, while the other still keeps a snapshot from before they parted** | Chosen. Its matrix has the packets even without the capture. Past `keep_versions_s` the receipt is offered again |
| After an `--undo`, always count the file | It loses nothing, but counts a file that nobody has sent again |
| Note each tap's last repeat in a day | Built first. One key, but a repeat of another file made the retracted one count |
| **Note each file that its own tap repeats, until the day's captures expire** | Chosen. It is exact, and a folder that is sent twice adds its keys for a week. Then one is left for each tap |

A first version still asked for the retraction's rebuild, as it does for any other history's, and that needs the very capture that has gone.

## A retraction destroys nothing that an unheard history may need

The rests of [E1102](bugs/E1102.md) and [B1207](bugs/B1207.md) had one cause. A retraction deleted the capture within seconds, on the guess that its catalog was the only one. The options were weighed by reasoning, and only the last was built.

| Option | Where it fails |
| --- | --- |
| Ask for `--equal-too` while a node is unheard | In a large cluster some node nearly always is, so the option would become a habit |
| Keep the capture until it would have expired | It proves nothing about the other history, and a sound cluster holds a wrong file for a week |
| Delete no old capture at all while a node is unheard | One dead node would stop all expiry |
| **The word names the blobs that had the file. They wait for the same proof as [the old journal](bugs/O130.md)** | Chosen |

Histories part only where a catalog starts. So only blobs from before the last start are held, and only until each node that isn't drained has been heard without objecting. If the captures have expired, the day keeps its versions instead, unless the disks are short of room.
A cluster that has heard all its nodes holds nothing. Held blobs aren't repaired, and don't hold up a drain.

We looked for one rule that would end [N1201](bugs/N1201.md) too. That one destroyed no data, but lacked a record, so it needed the exact notes above.

## What is left

- A sifting is one round, with 25 leaves for each tile of the table. It has not been run on a full day. In a folder, one process makes those leaves.
- With one of three machines off, a retraction waits, and the promise on copies requires that. Its swap makes receipts void by moving them all into the new version's lists. On two machines, those would go with the loss of both, as in [C405](bugs/C405.md). Only a catalog that can void a receipt in place would avoid the wait. `tests/simulation/test_one_machine_away.py` holds it.
- An open day is added up again in one round, without steps.
- If two histories have both served, and the one that stands has the file and can't be added up without it, the day is only marked as doubtful.
- After an `--undo`, a file that another history still has stays if that history's later captures have expired: see [N1201](bugs/N1201.md).

## Changed tests

No limit or assertion was loosened for a history without a retraction.

| Test | Change |
| --- | --- |
| `test_a_day_stays_the_same_day_through_any_order_of_its_life` | It has one more step, so each seed draws another history. After a roll-back, an archive's readers may lack a file that some history has retracted. A take-back may be refused for a retraction. Seed 13 then found [an older fault](archive-lives.md#costs-and-what-is-left), in a deletion straight after a mending |
| `tests/faults/lifetimes.py` | Each day gains a wrong file and loses it again before it retires. At its end it is deleted for room and then as wrong, where it was only dropped. Those steps draw from their own generators |
