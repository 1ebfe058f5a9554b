# N1205: an append that is a merge, or a copy of another tap's file, counted twice

Status: fixed where one append shows it, and open otherwise.

- **Found by** the project's own review, as a known issue of 0.11.0.
- **Cause:** To keep appends cheap, each was tested only for being a copy of its own tap's files.
- **Fix:** An append is judged as a file is if it may have all of a file that begins in its time, or if another tap's file has its lowest mark (`plan/odd_appends.py`). Only captures that came whole or have been compacted are looked at, which live appends seldom meet. The watcher sends a file with a refused append once it is closed, and that is judged whole.

`bench.admission --taps 100 --files 50` gave these, in one run each on a busy machine, in ms of the coordinator's CPU and readings for an append.

| Which appends meet other taps' files | Beside listed taps' files | Beside 50 long files of unlisted taps |
| --- | --- | --- |
| None, as before | 0.09 | 0.07 to 0.10 |
| Each whose lowest mark such a file may have. This is exact, and was built first | 0.18, under more load | 3.7 to 6.7, and 13 readings |
| **Each whose lowest mark such a file shows** | 0.09 | 0.14 |

The exact rule would also have made every unlisted tap pay for one whose clock is ahead. The chosen one finds a copy of a share f of a capture with a chance of 1 − (1 − f)^64: over 99.8% for a tenth, and 47% for a hundredth.

- **Open, and no fix is possible:** A merge whose appends each have a part of the counted file. Up to each such append, its bytes are those of a restarted writer whose file ends there, which must count, and an acknowledgement can't be taken back. If both are of one tap, readers are told of the overlap.
- **Open, for its cost:** Those small copies, and copies of another tap's appends that have yet to be compacted.
- **Test:** `tests/client/test_odd_appends.py`, whose last test is an expected failure.
