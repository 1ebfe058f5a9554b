# Nobody counts towards a quorum until the others' disks say so

Restores and cold starts had bred the most variants of any code. Each fix inferred who might have taken part in a lost history, and each inference had a hole.
These two rules make the fact known beforehand.

## The journal's holders

A restore is whole if too few nodes are bad to have held the journal's end. It knows the nodes only from that journal.
So a node whose join was lost with the end couldn't be counted ([O201](bugs/O201.md)), and counting every stranger refused sound restores ([O176](bugs/O176.md)).

**A copy counts only on a node that the journal already names as in service.** Take the first batch that a restore lacks. It was on as many nodes as a cluster of the named ones demands, and the batches before it name just those.
So they are all bad, and the restore sees that. Or an audit has moved the batch off a sound one, whose label then says that the journal went further.

| Option | Verdict |
| --- | --- |
| Count an unknown third disk in every restore | It refuses restores with two bad disks, which are promised to be whole |
| Keep newcomers out of the journal's placement | It can deadlock, by reading. In a cluster that is founded with 2,000 nodes, the slots leave the first nodes within seconds, and no named node has one |
| **Place it as ever, and add copies on named nodes if it has too few there** | Chosen. With no change of members it adds no write. An audit deletes the extra copies |

The names are those of the last batch that was written, and not of the catalog. Otherwise a newcomer would let the coordinator give up on three silent nodes of five, and the same two disks would again hold all that says so.
The catalog notes the names in the same commit as the journal's end. A catalog of 0.6.0 starts with its present members, so a journal that 0.6.0 ended has no such guarantee.

An operator's drain does count at once, or nothing could revive a cluster that has lost three nodes of five. If that node returns after all, and the drain was lost with two old disks, a restore can again be short. The bytes can't show a word that was never recorded, so the docs state that limit.

The cost: with two of five nodes up, a new machine no longer resumes uploads. The refusal says to start, replace or drain an absent node.

Sending 10 million packets to six nodes took 2.2, 2.5 and 2.6 s, against 2.8, 2.8 and 2.3 s for 0.6.0, and the close 1.0, 0.9 and 1.1 s, against 1.2, 1.2 and 1.1 s. Those runs alternated on four busy cores, and include other changes.

The simulation's sweeps found one failure, seed 22 of `drains`, and it was the judge's. Its catalog dropped so many reads that no term got loaded for a minute, which the judge took for a catalog that lacked nothing.
That minute now begins with a coordinator's first answer, and the same schedule then passed. A read that the rule had added to each term's start was removed too.

## Cold starts

A *partial start* is one that a majority of etcd's members makes without the rest. A member that missed it may hold commits that the others went on without ([O173](bugs/O173.md)).
The first fix compared its revision with the one at which the start was named, about a second later, and so missed a member with fewer lost commits than that.

**Only folders with equal numbers of partial starts start cold together.** The number is written before etcd starts. The comparison of revisions and one term of the ranking are gone.

Taken literally, that fails at once: the first member to start raises its number, and the second then differs from it. An invitation in the first one's advert would do, but a crash between the two starts would then part two sound folders for good.
So the first member records its partners with the number, and vouches for them until the start has a name.

The cost: a member misses a partial start, the others stop again before it has caught up, and one of them is lost for good. That now needs a restore, where a revision sometimes showed that it didn't.

The reading of names from a member's own copy ([O200](bugs/O200.md)) stays. It lets a member that catches up by itself count the start, and the revision in each name still tells apart two logs that only look alike.

## Shrinking etcd's files

At its quota every member defragmented at once, and a member answers no read meanwhile. A full etcd takes no writes, so it can't grant a lock.
Each member now announces itself in its advert, and then looks at the others'. Of two that see each other, the later in the settings stands back. A member whose supervisor doesn't answer is passed over.

## What a test found

An independent tester used real nodes with etcd, and found no restore that missed an acknowledged file. That took in eleven lost catalogs with random absent, empty and new nodes, and two runs of a recorded history under load, with six lost or old catalogs.
Growing from 4 nodes to 36 at once, replacing a zone, growing to five control nodes, power cuts and an upgrade from 0.6.0 after a partial start needed no operator. A backup of 0.6.0 was taken by the restore.
The members' records were sampled every 5 ms through eight partial starts, and a majority could have started from each state.

Left as it is:

- With two of five nodes up, published days can still be read. A new machine's join then can't be journalled, so it stops those reads until an absent node is started, replaced or drained. The refusal says so, and the manual now does too. `send --timeout 20` said only that it got no further, and `health` adds that most control nodes must be up, although they are.
