# O33: `health` and the metric count at most 20 of a day's lost captures

Status: open. Rank 2, wrong answer.

An independent tester of the operator's tools found it.

- Promise: `health` names what is gone (docs/operations.md), and `hypersum_lost_blobs` is the number of captures and tiles beyond repair.
- How it shows: A published day loses 50 of its 60 captures. `health` names five "and 15 more", the metric is 20, and `usage --json` lists 20 with no sign that the list is cut. An operator who plans the re-sends from that is misled.
- Cause: `Redundancy.usage` in `control/redundancy.py` cuts `lost` at `NAMED_LOSSES`. `_copies` in `client/health.py` and `server/metrics.py` take the length of that list for the number.
- Suggested fix: Add the whole number to `DayUsage`, and use it in both places.
- Script: `tests/finds/operator/o33_lost_captures_are_counted_up_to_20.py`. It takes about 20 s.
