# Disks that hang, fill or refuse

A node that answered heartbeats was taken to be well, and room was counted only after it had been taken. Two rules replace that.

## A disk call that lasts 10 s takes its node down

`store/calls.py` notes when each call began. The node goes on following heartbeats, and reports that its disk hangs. The coordinator then counts it as down, so the paths for a paused node take over.
The node cuts its slow replies, doesn't ask to join, and gives up a term unless it is the only control node.

We weighed these, and built none of them:

| Option | Why not |
| --- | --- |
| Call the disk *failing* | A failing node loses its slots at once, so a disk that is only slow in a backlog would set off moves |
| Stop answering heartbeats | `health` could not tell the disk from a dead machine, and the node's joins would put it back into service |
| Only give each caller a deadline | Every caller needs its own, long enough for sound work, and the node would go on being given more |
| Fail the wait for a hung thread | The thread goes on, so a deletion could outlast the lock that keeps it from following a later survey |

## Every byte is claimed before it is written

A draft or a spool holds a claim (`store/room.py`) until it is a blob or is gone. A claim is added first and checked second, so of two rivals at least one sees the other.
Each process of a node has its own sums in shared memory. A lock would let one paused process stop the others' event loops.

| Option | Why not |
| --- | --- |
| Count claims towards *full* | Full disks make captures expire early, so a few stalled senders could have deleted data |
| Have a shard leave the whole reserve | A disk with less room than one shard would refuse all shards and never be called full. So a shard needs the reserve free only when it starts, and must leave half |
| Claim a whole file's announced size | One slow `curl` would hold room that it may never use |
| Delete the blobs of aborted ids without the journal | Those of expired captures and replaced snapshots are aborted too, so a restore could point at deleted tiles |
| Keep a spare file to free for the journal | The program that filled the disk would take that room too |
