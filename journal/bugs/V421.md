# V421: `changes` takes an unpublished day into its other side, with no word

- **Found by** an independent tester of the fixes to analysts' answers.
- **How it showed:** A link has a packet every minute. A dashboard asks for `changes` with `version=so-far` and `skip_missing`, against two days, of which one is unpublished and has two hours. The link shows a rise from 780 to 1,440. `pin` of those two days says that the unpublished one is left out. Release 0.7.0 left it out and showed no change, and refused the call without `skip_missing`.
- **Promise:** Programs that follow the manual of 0.7.0 must keep working. docs/console.md gives dashboards their caveats through `pin`, and docs/caveats.md has the kind `unfinished` for such a day.
- **Cause, before the fix:** `Pins.open_against` in `console/pins.py` passes `so_far` on to the other side, as the fix of [R302](R302.md) does. The command then prints the caveat. `changes` returns none, and `pin` takes no `against_day`.
- **Fix:** The other side shares the first's days, and reads any other unpublished day only under `against_version=so-far`, as in 0.7.0.
- **Cost:** None.
- **Test:** `test_the_other_side_reads_an_unpublished_day_only_if_asked` in `tests/console/test_pins.py`.
