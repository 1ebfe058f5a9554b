# Retries: taking one attempt's result, against adding in place

A slow task can't be told from a dead one, so it is given to another worker, and the first may wake at any time. The obvious way to build a sum, in which each worker adds its part to a shared matrix,
then counts that part twice. Here an attempt only writes new blobs under names of its own, and the lead takes one result for each task.

`python -m experiments.retries` adds a day of 300 million packets both ways, and compares its 29 million cells with those of the undisturbed round. Attempts are started twice on purpose,
or paused for 6 s between adding and storing. Nothing is cancelled, and the comparison waits for the last of them. One run each:

| Variant | Trouble | Attempts | Of which paused | Packets | Wrong cells |
| --- | --- | --- | --- | --- | --- |
| Ours | None | 332 | 0 | 300,000,000 | 0 |
| | 30% duplicated | 434 | 0 | 300,000,000 | 0 |
| | 10% paused | 358 | 39 | 300,000,000 | 0 |
| | Both | 461 | 48 | 300,000,000 | 0 |
| In place | None | 999 | 0 | 300,000,000 | 0 |
| | 30% duplicated | 1,298 | 0 | 391,960,829 | 10,705,667 |
| | 10% paused | 1,121 | 122 | 340,840,927 | 4,759,872 |
| | Both | 1,400 | 137 | 420,749,888 | 12,104,040 |

Adding in place could be saved by remembering, with each range of the matrix, which leaves it has, and changing both in one durable step on three machines. That is a transaction for each leaf and range, where we commit once a round. We didn't build it.
What we pay instead is that a round rewrites every tile that it touches (tile-copies.md).

This runs in one process. Real processes are paused in fault-checks.md, and machines in the closes of bottlenecks.md.
