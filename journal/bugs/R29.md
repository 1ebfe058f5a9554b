# R29: `--from 09:01-09:02` and `--to 09:02.5` are taken for other times

Status: open. Rank 2, wrong answer.

- Found by: an independent tester of the clients and connectors.
- Promise: READ-17.
- How it shows: The first, which is written as `--hour 9-14` is, selects 0 packets for 60. The second selects 121 for 150. Neither gives a note.
- Cause: `_parse_time` in `analysis/kept/conditions.py` leaves all to `datetime.fromisoformat`, which reads `-09:02` as an offset, and a fraction of a minute as one of a second.
- Suggested fix: Take a fraction only after seconds, and an offset only after a date or if it is a multiple of 15 minutes within 14 hours. Say what the times are in UTC whenever an offset is given, and refuse a stretch that lies outside the selected days.
- Script: `tests/finds/readers/r29_times_are_misread.py`.
