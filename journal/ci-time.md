# The time of a CI run

**Problem.** `.ci/run` took about 19 minutes on 32 cores, against a limit of 20. A failure among the long tests also hid all the slow ones.

These sums were taken on a machine with a load of 50 to 100, so they are high.

| Tests | Seconds of a worker | The longest |
| --- | --- | --- |
| All but the slow ones | 13,600 | 105 |
| Slow, with real nodes, but for the two large runs | 4,100 | 302 |
| Simulated, long or slow (projected from every sixth) | 6,800 | 89 |

Two things were wasted.

1. **Cores.** A worker had two, since many tests start a cluster. But a simulation takes one, and no clock decides it. So those now have eight workers of their own, at a lower priority, from start to end. The long tests with real nodes have 14, where they shared 16.
2. **The tail.** A worker holds its next test, which no other can take. So a fault run of 140 s waited behind one of 302, and ran while all other workers idled. The tests of `tests/longest.txt` are now dealt out first, each to the worker that has the least.

| Other option | Why not |
| --- | --- |
| More workers for all | Real nodes would starve each other, which is where tests have failed by chance |
| One phase for the long and the slow tests | The same |
| Sorting all tests by time | A module's tests share a cluster, and would each start their own |

The run is projected to take 14 to 15 minutes. Each part prints when it ended, and its 30 slowest tests.

## Failures by chance

| Seen | Found |
| --- | --- |
| An upload hung | [A livelock](stalling-offers.md) |
| A node's own sums logged a traceback when they were called off | A `gather` that is cancelled and never awaited logs that. It is now a task |
| `stormy_site`, seed 9601: a node exited with "Errno 5" | Its start synced three folders that were there already. Such a failure is now left to the disk's probe |
| `losses`, seed 93011: a day stayed stuck | The judge was wrong. The day's receipts had left the catalog, and every copy of the manifest that names their lists was lost. It waited for a publication, where the manual says to give the day up, which works |
| "The handler is closed", from `bench.coordinator` | uvloop reports so that a peer hung up. A node's log leaves that out, and the benchmark's workers had another log |
| `test_lost_leaves.py` hung, and `test_a_day_of_0_6_0_gains_them…` failed | Neither recurred, in 62 and 44 runs at a load of 20 to 50. A failed test now shows its nodes' logs |
| [C801](bugs/C801.md) | Its schedule follows from the commit, so it fails in every run of one or in none. It is unchanged |
