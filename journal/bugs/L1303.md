# L1303: a recorder's pause files couldn't be retracted

Status: fixed.

- **Found by** the project's own review.
- **How it showed:** `retract --file` knew no such file, and `retract --tap` left the drops that its pause files state, so readers were told of a tap that the day no longer had.
- **Cause:** Only receipts with packets were listed as files.
- **Fix:** A receipt of statements is a file by itself if it names no file that has packets, and has no counter that later files go on with. When it is sent again it is acknowledged, and adds nothing until the retraction is undone.
- **What is left:** Another program's file without packets, whose counters give their start, still can't be named. Later files' drops are counted from its readings.
- **Test:** `tests/analysis/test_retracted_pauses.py`.
