# K9: Tests failed when the machine stalled

- **Found by** CI, on commits that had passed the same run before. [K8](K8.md) has the first two cases.
- **How it showed:** Each run failed in one or two different tests. The last was a test of `hunt --follow` whose tiny hunt apparently took over 5 s.
- **Cause:** Tests relied on the machine never standing still for seconds. After a stall the product rightly does more than they allowed for: a node answers 503 or 429 for a while, a new coordinator takes over, a late task or shard is repeated elsewhere, and `health` reports nodes that were silent.
- **How the others were found:** by reading, and by running the tests under a preloaded library that moved the monotonic clock of a test's processes on by 8 s, several times in each test. That costs no time, but leaves out etcd and the wall clock. After the fixes, 182 tests of real clusters passed under a real stall of 7 s at a random moment, of every sync or of the test's process. So did the three fault runs, with all their processes stopped for 8 s.

| What a test relied on | Fix |
|---|---|
| A plain request succeeds at once | `settled` and `reply_to` in tests/cluster/plain.py repeat it after 429 or 503, as the API's manual says. A 503 that names a node's limit is never repeated |
| A client's patience of a few seconds suffices | The fixture `waking_patience` gives the client a clock that stalls with the machine |
| A round in memory repeats no task | It runs on the simulation's virtual time |
| The coordinator keeps its term, or a request is made once | The fixture `stalled_s` measures stalls of over a second, of the machine or its disk. Only such a stall excuses the event |
| One look at `health` or the metrics gives the lasting state | The test waits for that state |
| tcpdump takes each packet within milliseconds | Its buffer holds a whole test's packets, and the test asks it for its count |
| A hunt ends within a follower's 5 s of patience | In the tests a turn waits for its hunt. With a hunt of 6 s, the test that had failed did so in the same way before, and passes now |
| The disk keeps up with eighteen workers | CI keeps the files of all but the slow tests on tmpfs. What stalled it is not known |
| 399 publications take under 120 s | They may take 500 s |

- **In the product:** `Cluster.metrics` gave up after 1.25 s of silence, though no other node can answer for the one asked. It now has the client's whole patience.
- **Also in the product:** A read whose blob had moved said that it was not found, if a stall or a change of coordinator used up the 2 s in which it asks for a newer roster. So did one that stalled past its patience before it asked.
  Now a blob is absent only if every node that a roster from after the first miss names has said so (`Requester._read`). Readers still share a roster for half a second. This was found by reading, and has been shown only with mock nodes.
- **Cost:** In a run whose machine stalls, the tests that use `stalled_s` check less. While no node gives a roster, a read of a blob that is really gone fails as unavailable after its patience of 30 s, where it failed as not found after 2 s.
- **Test:** `test_a_node_s_metrics_are_waited_for_since_no_other_has_them`, the two `test_a_reader_that_stalls_…` and `test_without_a_newer_roster_a_blob_is_not_called_absent`, all in `tests/client/test_requests.py`.
