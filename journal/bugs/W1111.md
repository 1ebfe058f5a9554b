# W1111: A container that is made again with a new spool signs nothing off

- **Found by** an independent tester.
- **How it showed:** Its old spool was out of sight. Or its spool was read-only, and its state folder was not kept.
- **Cause:** Nothing tells it from a second watcher of the tap whose first has stopped.
- **Fix:** None: this is the price of [T1002](T1002.md) and [K1040](K1040.md). The watcher names `--take-over`, or `status` names `tap retire --ledger`, and the manual says so.
- **Test:** `test_a_stopped_watcher_whose_folder_is_out_of_sight_holds_the_day` in `tests/client/test_several_watchers.py` shows the hold and its end.
