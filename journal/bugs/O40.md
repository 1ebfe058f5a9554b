# O40: `tap add` with several names publishes a day that one of those taps has yet to send

Status: open. Rank 1, wrong answer.

An independent tester of the operator's tools found it.

- Promise: A day is published when every listed tap has signed it off, and otherwise its readers are told which had not (docs/taps.md).
- How it shows: No tap is listed yet, and 39 of 40 have signed a day off. One `tap add` names all 40. The day is published at once, without the last tap's files, and its readers get no note. The first taps that the command names need only have signed off, as they do by themselves with `--watch`.
- Cause: `add_taps` in `cli/operating.py` makes one `SetTap` call for each name. Between them every tap that is listed so far has signed off, so `Day.is_due` holds and the request stands. The round ends before the last tap is listed, so the manifest doesn't name it.
- Suggested fix: List all the names in one call and one event. Or let no day fall due by sign-offs until the list has been unchanged for some seconds, which also covers a script that adds the taps one by one.
- Script: `tests/finds/operator/o40_tap_add_publishes_a_day_early.py`. It takes about 15 s.
