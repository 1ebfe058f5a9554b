# Found by reading

The data path and the control plane were rewritten together, and their tests passed. We then read `plan`, `store`, `work`, `control`, `node`,
`protocol`, `client` and `server` from end to end, looking for wrong counts, losses, endless waits and what a token shouldn't allow.

Reading found no wrong count. It missed one that the simulation found in the same hour: a round's second try reused recounted pieces by their index, though
a re-send had replaced them. Most of what it did find lay where one part relies on another's habits, and needs a loss or a lie to show.

## Mended

Each has a test that failed before the change.

| Fault | Cause | Now |
| --- | --- | --- |
| One lost archive of format 1 halted the whole cluster for ever | The migration retried every error | That day keeps its matrix, is reported as damaged, and can be deleted |
| A lost tile of format 1 stopped every repair and deletion | It kept node ids where audits expect slots. With numeric ids, as in our tests, it made a placement group without a name instead | It gets slots and keeps its name, so a copy that turns up is used |
| A day with a lost capture of format 1 could be neither published nor salvaged | Rounds distrusted leaves that lie in slots, and no audit knew of the capture | It is migrated as an ordinary lost upload, and its leaves count |
| An expired day with a lost manifest could not be deleted | Its snapshot was dropped, so nothing was known to be lost | The snapshot stays, and is reported |
| The migration gave up a capture that an absent node had | It goes on without two nodes, and an earlier loss made that three | It waits, and names the nodes |
| A restore could drop the only whole copy of a capture | A side history's re-send was skipped if the main one had the receipt | It is offered again by the ordinary rule |
| A restore's term could fail to end | Python 3.11's `wait_for` loses a cancellation that comes with its event, and heartbeats used it | One function does all such waits with `asyncio.timeout` |
| No file of several pieces could be rebuilt after a change of the counting rule or of ISA-L | A stored carry of another version was an error. The rebuild that a new rule starts would never have ended | Such a carry is made again, like a lost one |
| A reader could feed native code a decoder state of its own making | Only jobs checked a carry's name, and too loosely. The recount call didn't | The one place that opens a piece takes only names that nodes alone write |
| Receipts of over 16 MiB ended the coordinator's term at every retry | Each of a file's days records all its stripes, and one commit holds them all | The file is refused |
| A tap could fill the coordinator's memory | Every day that an append's parent named was loaded, and never evicted | Only days that exist are loaded |

These were mended without a failing test. Repairs stopped while the journal couldn't be written, since the wrong exception was caught. A receipt of format 1 that
added nothing would have crashed a restore. An upload could name one slot twice. Captures that a full cluster lets go during the migration were not marked as expired.
`isal` had no upper bound, though we rely on the layout of one of its structures.

For the absent node we weighed going on against waiting. Going on keeps the cluster's stop short, but the janitor deletes the old blobs as soon as their node is back.
Waiting happens only after a third loss, and an empty folder under the node's id ends it.

A tap with its ticket could put other bytes under one of its shards' names on another node, which an audit then took for a copy. Audits could have read every blob's checksum, at a seek for each.
A shard's name now ends in its checksum, so other bytes get another name.

## Left as they are

- Carries that are made again aren't stored. After a change of the counting rule, each piece walks all the pieces before it, so a file of n pieces costs about n/2 times as much.
- A re-send of a lost capture of format 1 that is already published is acknowledged as a duplicate, and doesn't replace it.

## Structure

A search for repeated lines found only lists of fields and imports. Reading found one timed wait written nine times and one listing of the disks written twice, and each is now one function.
One circle of imports ran through `analysis/view.py`, and `tests/test_layers.py` now refuses any. Twelve classes that shared a name with another were renamed.
About thirty names are still used twice, mostly once in `analysis` and once below it.
