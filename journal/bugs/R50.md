# R50: `hunt --tap` says that nothing stands out when that tap is dead

Status: open. Rank 3, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-13 and READ-20. A `quiet-tap` is reported if a tap "is absent". It is a variant of R23 and R42.
- How it showed: East had a full day, and no packet on the next. `hunt DAY` reports it, and its subnet's fall. `hunt DAY --tap east` has no finding, and no caveat if east signed off. Likewise at 10:40, with east dead since 03:00 and west sending, `hunt today --so-far` reports hours 3 to 8, and with `--tap east` nothing. `--follow --tap east` runs the same search.
- Cause: `OfTaps.narrowed` in `analysis/kept/tap.py` leaves only the hours in which the chosen taps have packets. `quiet_taps` in `analysis/hunt/findings.py` returns at once if there are none. On an unfinished day, `_hunt_day` in `search.py` takes the tap's last hour for the day's newest, so no later one counts as absent.
- **Fix:** None yet.
- Test: `tests/finds/readers/r50_hunt_of_a_dead_tap_finds_nothing.py`.
