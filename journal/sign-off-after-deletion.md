# When a watcher may sign off a deleted day

The rule is that each file which a deletion took from the tap has been sent again. Two parties know a half of that each.

- The day knows how many files it took from each tap, whoever sent them. It keeps that number (`Day.lost`).
- The watcher's notes know which files those were. They count the ones that have come back, at least as long, or corrected with the same first microsecond (`SentLog`).
  They leave out those that the day didn't have as this tap's, which each acknowledgement tells.

The sign-off carries the notes' count, and is refused if the day's is greater. So notes that are new, old, cut down or damaged need no case of their own: they count too few.
The files' lengths are summed and compared in the same way, unless a digest shows that just those files are back ([T142](bugs/T142.md)).
The sign-off also carries the earliest life of the noted files, since a file that another tap sent first isn't among this tap's losses.
This settles [C53](bugs/C53.md), [T14](bugs/T14.md), [T74](bugs/T74.md) and [T124](bugs/T124.md).

## Options that failed

These were judged against the tests in `tests/client/test_sign_off.py`, and only the first was built.

| Option | Why not |
| --- | --- |
| The notes alone, distrusted for a day that they first saw after a deletion | New notes that saw the day before its deletion signed it off. A tap that had lost nothing couldn't |
| The tap has as many packets or files as before | The rest of a day that was deleted early makes up the number, and so does one late file |
| The tap's files cover the same time as before | Another interface's files cover it too |
| The day keeps a list of its files | About 140 KB for a day of 40 taps, for good, in a record that each receipt writes |
| The day keeps only a digest of each tap's files | It refuses a file that has grown or been corrected, and misses one that was credited to another tap |
