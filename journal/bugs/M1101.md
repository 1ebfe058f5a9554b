# M1101: A new sibling container ends a stopped watcher's hold

- **Found by** an independent tester.
- **How it showed:** Two containers of one tap had one state folder and one inner path. The second first started while the first was stopped, and half a day was signed off.
- **Cause:** To the second, that looks just like the first being made again with a new spool ([W1111](W1111.md)).
- **Fix:** The two can't be told apart, so the guess is gone. A stopped watcher is succeeded only with `--take-over`, which a tap's only container can always have.
- **Cost:** Without that option, a container that is made again with a new spool signs nothing off, and says why. Its days are published at the deadline.
- **Test:** `test_a_second_containers_first_start_ends_no_hold_of_the_first` in `tests/client/test_several_watchers.py`.
