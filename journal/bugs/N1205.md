# N1205: a followed file that is a merge, or a copy of another tap's file, counted twice

- **Found by** the project's own review, as a known issue of 0.11.0.
- **How it showed:** A merge that was written into a watched folder counted whole, unless one append had all of the counted file. So did a filter of another tap's file that began as its source does.
- **Cause:** Each append was judged as if its file ended there, and to keep appends cheap, mostly against its own tap alone.
- **Fix:** The watcher says whether more of the file may follow. Such an upload waits if it has some of a counted file's records after their shared beginning, and lacks none whose time it has passed. It also waits if it is a copy of a file that it may yet cross, or would be one with 100 packets. It goes again with what follows it, and whole once it is closed.
- **Tests:** `tests/client/test_odd_appends.py`, a real watcher in `test_followed_overlaps.py`, and `test_a_followed_file_adds_nothing_if_it_is_turned_away_whole` in `test_whole_files.py`, which holds random cuts to the verdict of a model that sees only whole files.

## Which appends are judged as a file

To compare all live appends would cost the square of the unlisted taps. But a file that has added records of its own is no copy as a whole, and one that lacks a file's first records is no merge of it. So `plan/odd_appends.py` picks only an append whose file has yet to add anything, that belongs to a fork, or in whose time a counted file begins that its sample can't clear.
An earlier fix also picks one whose lowest mark another tap's file shows. That stays, though the whole file would count.

`bench.admission --taps 100 --files 50` gave these, in one run each on a busy machine, in ms of the coordinator's CPU and readings for an append.

| Which appends meet other taps' files | Beside listed taps' files | Beside 50 long files of unlisted taps |
| --- | --- | --- |
| None, as before | 0.09 | 0.07 to 0.10 |
| Each whose lowest mark such a file may have. This is exact, and was built first | 0.18, under more load | 3.7 to 6.7, and 13 readings |
| **Each whose lowest mark such a file shows** | 0.09 | 0.14 |

The exact rule would also have made every unlisted tap pay for one whose clock is ahead. The chosen one finds a copy of a share f of a capture with a chance of 1 − (1 − f)^64: over 99.8% for a tenth, and 47% for a hundredth.

## What was wrong on the way

- **"No fix is possible."** Up to each append, a merge has the bytes of a restarted writer's file, which must count. But that need not count before it is closed.
- **Taking every append for a growing one,** which needed no word from the tap. An honest writer's last append can have the next file's first record, and its file was then sent again whole.
- **Asking only about the records whose time it has passed.** In one of 1,500 seeds an append ended with the first record after a shared beginning, and the next ones lacked that. So a record in the time that it has only reached is enough to wait for.
- **Crossing by the time that it has so far.** A filter's first second then counted.

## What it costs, and what stays

A restart's overlap, or the file of a second writer with equal stamps, is in `--so-far` only once it lacks a record of the other file, or is closed.
A merge's records before the other file's first stay counted, once. A slice that comes when its source is counted up to somewhere within it is just an overlapping file, and counts, with a note. So does a counted file's repetition in appends to that file.

## After a deletion

Three more ways for a slice to count again had one cause: what a deleted day had of a file was forgotten.

| Steps | Fix |
| --- | --- |
| The appends part exactly at midnight, and the first day gets back only a part | The next day's append shows which day had the record before it |
| The second day gets back more than the append that passed midnight, but not all | A deletion notes the length of each file that was followed into the day (`Day.lost_ends`) |
| Another tap fills the day again, and the slice is short or both taps are listed | A file is compared with the uploads of any tap that has a part of it in a neighbouring day |

The last two tests of `test_whole_files.py` show them.
