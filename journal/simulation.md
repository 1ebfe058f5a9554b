# Simulation: real nodes on virtual time

Real processes find the bugs that take a second to reach. A schedule that needs two pauses, a lost disk and an expiry in the right order
needs thousands of tries, and must replay when it comes. `python -m tests.simulation` runs the product's own code for that.

## What is replaced

| Option | Cost of a schedule | Verdict |
| --- | --- | --- |
| Planner, leads, rounds, books and commits, with rival writers (`rounds`) | 0.05 CPU s | Kept: 2,000 in CI. It has found nothing |
| Whole nodes, with sockets, files, threads and the catalog in memory (`nodes`) | 0.5 CPU s, for about 50 virtual seconds | Kept: 200 in CI. It found every bug below |
| A separate model of the protocol | Not built | It would have had none of these bugs |

I expected the cheap tier to earn its keep, since it runs ten times as many schedules. The bugs were all between the parts that it leaves out.

The seam is `Peers.exchange`, so encoding, silence limits and second attempts are the real ones. HTTP routes, TLS, etcd, the client, full disks
and a node's several processes are not simulated. `tests/faults` runs those on real processes. [fault-runs.md](fault-runs.md) has the tiers for losses, restores and drains.

The judge sees every write, deletion and commit. It compares each snapshot with a dictionary, cell for cell, at the moment that its pointer is
swapped. Nine planted bugs (`--plant`) are each caught.

## What exact replay took

- Tasks hash by their number, since `asyncio.wait` and task groups iterate over sets. Sets of strings need a fixed `PYTHONHASHSEED`, so each test case is a process.
- A killed process is paused for ever. Cancelling it would run `finally` blocks that a crash doesn't, and so would the garbage collector, which is off during a schedule.
- A schedule has limits in virtual time and in memory. An early one that never ended grew to about 40 GB.

## Bugs found

The first 400 seeds of whole nodes found nothing. These came from seeds between 1,000 and 1,700, so CI's 200 guard against regressions more than they explore.
A fix changes what a seed does, so each bug is kept as a scenario in `tests/simulation/test_scenarios.py`, which fails without its fix.

| Seed | What happened | Fix |
| --- | --- | --- |
| 1018 | **Data loss.** With two of three nodes down, a version was committed with one copy, on the ground that tiles can be computed again. Some of the day's captures had expired, so they couldn't. One bad disk then lost the day. An archive of receipts had the same hole | Both wait for all their copies |
| 1085 | One unreadable older version stopped deletion, expiry and draining for ever. Pruning waited for a clean audit, which waited for the pruning | Only the newest version must be redundant |
| 1423 | A deposed coordinator never stepped down, so its node never stood again. Python 3.11's `wait_for` drops a cancellation that arrives with its event, and the failing round set that event | `asyncio.timeout` |
| 1423 | Leaves with no copy left counted as missing for ever, so the day's captures never expired | They aren't counted: the capture stands in |
| 1608 | An upload whose copies vanished before a recount answered 404, which a sender doesn't retry | It answers 503 |

A plain test found one more. A newer disk label with other fields passed for a damaged one, so an older node would have taken the disk over.
The format is now read first.

After these fixes, seeds 0 to 3,199 of whole nodes and 0 to 1,999 of rounds break no promise.
