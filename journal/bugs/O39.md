# O39: `salvage` calls the sound appends after a lost one lost, and leaves them out

Status: open. Rank 2, wrong answer.

An independent tester of the operator's tools found it.

- Promise: `salvage` lists the lost captures and adds up the others (docs/operations.md), and leaves out only captures that are known to be lost (CHANGELOG.md).
- How it shows: A watcher sends an open file in four parts, and the second is lost with the day's tiles. `health` names one lost capture. `salvage` lists three, and its sum has 1,000 of the 3,000 packets that are stored. An operator who exports that and runs `delete --give-up`, as advised, loses the rest of that file for good.
- Cause: `gather` in `work/gathering.py` leaves out `Ledger.with_appends(lost)`, since an append counts as evidence of the packets before it. `Losses.salvage` reports all of `left_out` as lost.
- Suggested fix: Add the sound appends, and keep the missing stretch owed, so that a re-send adds only that. If that is too much, list them apart as sound but left out, and say so in the manual.
- Script: `tests/finds/operator/o39_salvage_drops_sound_appends.py`. It takes about 25 s.
