# W1111: A container that is made again with a new spool signs nothing off

- **Found by** an independent tester.
- **How it showed:** Its old spool was out of sight. Or its spool was read-only, and its state folder was not kept.
- **Cause:** It passed for a second watcher of the tap, whose first had stopped.
- **Fix:** With `--take-over`, new folders at a stopped watcher's paths succeed it. At first that needed no option, which caused [M1101](M1101.md). The testers' scripts of this bug and of M1102 pass with that option added. A folder that can be given no name is known by its numbers, within one state folder or one run of the kernel. A container that keeps neither its state folder nor its spool still looks like a second host.
- **Test:** `test_a_container_with_a_new_spool_succeeds_a_stopped_watcher_only_on_the_operators_word` and the next in `tests/client/test_several_watchers.py`.
