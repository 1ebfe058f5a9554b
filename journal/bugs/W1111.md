# W1111: A container that is made again with a new spool signs nothing off

- **Found by** an independent tester.
- **How it showed:** Its old spool was out of sight. Or its spool was read-only, and its state folder was not kept.
- **Cause:** It passed for a second watcher of the tap, whose first had stopped.
- **Fix:** New folders at a stopped watcher's paths, for the same tap, succeed the one such watcher that stopped last. A folder that can be given no name is known by its numbers, within one state folder or one run of the kernel. A container that keeps neither its state folder nor its spool still looks like a second host.
- **Cost:** If a tap's second container has the same inner path, and first starts while the first is stopped, only the files that the first had seen hold days until it starts again.
- **Test:** `test_a_container_with_a_new_spool_succeeds_only_one_stopped_watcher` and the next in `tests/client/test_several_watchers.py`.
