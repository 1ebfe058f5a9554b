# No reader can stall uploads

## The problem

Every status listed each tap for each day, in one step of the coordinator's event loop, and nearly every command asked for it. With 1,825 days and 400 taps, 30 analysts who ran `status DAY` together stopped the uploads for over half a minute. Clients repeat a silent call on other nodes, which made it worse.

## The options

| Option | Verdict |
| --- | --- |
| Only have commands ask for less | Needed, but a script or `status --json` could still do the same |
| Cache the status | It would be stale, and 15 MB would still be encoded for each reader |
| Work it out in a thread | The loop then waits for the GIL after each system call |
| Give a first page to callers that don't know of pages | They would take it for all the days, in silence |
| Have the node that takes the call join the pages | No program would break. But that node is often the coordinator, and would hold the whole reply for each reader |
| **Ask for less, give pages, refuse more than a page otherwise, and work in short steps** | Chosen. A page holds eleven years of 40 taps, so only larger sites' scripts must change |

We didn't build the others. Queues are first come, first served, since with turns in a circle every reader of a crowd would time out together. A call that has waited 0.75 s is told to come back, before its client would ask a second node.

## What each call costs

| Call | Asked by | Costs | Bounded by |
| --- | --- | --- | --- |
| `get-status` with no days | `cluster wait`, `backup`, `revoke`, `found`, `up`; `discard`; room for an archive's days | The nodes | A queue |
| With one day, or a range | `status DAY`, the console's filling day; ranges in `publish`, `rebuild` and `delete` | Those days | Steps and pages |
| With troubled days, and no names | `health`, metrics, `cluster drain`, `wait --may-stop`, `hunt --follow` | A look at each day, and a line for each open one, as of stray days | Steps and pages |
| With all days, and no names | `usage`, the console's list; `status`, which names open days' taps | The days | Steps and pages |
| With everything | `status --json`, `cluster restore` | Days times taps, which it asks for | Steps and pages |
| `list-versions` | `archive` | Days times taps | Steps and pages |
| `list-days`, `list-taps` | Most commands | A short line each | Steps |
| `list-receipts` | `status DAY`, drills, the console | 2,000 receipts | Steps and pages |
| `get-day`, `find-manifest`, `get-home` | Every reader | One day's taps | 16 start in a turn of the loop |
| The coordinator's metrics | Prometheus | The taps | One step, in its own queue |

All the steps together get half of the loop's time, in stints of 20 ms. Encoding a reply isn't counted in that, and a page keeps it to 5 MB.
The replies to `backup` and `restore` are still whole. They need an admin's token.

## Figures

Six nodes had two cores of a busy machine, and the clients two more. There were 1,825 days, and a tap sent four small files a second. Each row is one run.

| Release | Taps | Readers | Slowest acknowledgement | Looks that failed | Control nodes' peak |
| --- | --- | --- | --- | --- | --- |
| 0.9.0 | 400 | 30 `status DAY` | 41.9 s | 30 of 30 | 566 MiB |
| Now | 400 | 30 `status DAY` | 0.16 s | None | 104 MiB |
| Now | 400 | 30 `status --json` | 0.57 s | None | 256 MiB |
| Now | 1,000 | One console with 30 pages | 0.26 s | None of 600 | 125 MiB |
| Now, with 3,000 unpublished stray days instead | 400 | 30 `health` | 1.3 s | None | 180 MiB |

An earlier run of 0.9.0 with that console had 5.6 s, and 45 failed looks of 294. In the last row the median was 1.0 s. The stray days had only just been sent, and we didn't separate their rounds from the readers.

The tests, in `tests/cluster/test_crowds_of_readers.py`, count the days and names that each command asks for, and the work in a turn of the loop.
