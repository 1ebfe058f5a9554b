# O71: of two dead machines, the first that is drained stays in `health`

- **Found by** an independent tester of the operator's tools.
- **Promise:** Once a drained machine is off, "it leaves `status` and `health`". A dead one stays only "if data is lost" (docs/operations.md).
- **How it showed:** Two of six machines die, and nothing is lost. Each drain says "can be switched off". `health` goes on exiting 1 with "no heartbeat from" the first, and advises the drain that has just succeeded. A second drain ends that.
- **Cause:** The copies that belong on the other dead machine count as `absent`, so `Draining.drain` takes the case for hopeless, and returns true without `Emptied`. Only a later call of `drain` marks a node as drained.
- **Fix:** The janitor marks a draining node that is down as drained, once no group needs it any more.
- **Cost:** None.
- **Test:** `test_of_two_dead_nodes_the_first_that_is_drained_leaves_too`, in `tests/simulation/test_membership.py`. The tester's script passes unchanged.
