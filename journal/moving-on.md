# When a later day's packets show that a day is over

A watcher signs a day off at once if its tap has moved on, and otherwise after five quiet minutes. One stray packet with a wrong time must not pass for that.

**A tap has reached the day of a file's last packet, if that time had come when the file was written** (`day_reached`). A packet may be a minute ahead of its file, for a capture card that keeps TAI.
A file that lies in one day isn't read for its end, and counts if it was written once that day had begun.
The rule looks only at the file, so it doesn't matter how often or when the file is sent. It settles [T67](bugs/T67.md), [T101](bugs/T101.md) and [T121](bugs/T121.md).

A clock that is further ahead shows itself when a growing file ends in the later day twice in a row, which also counts ([T146](bugs/T146.md)).

A stray still passes if it is a file's last packet, or its only one, and the file's time agrees with it. Nothing tells that from the first packet of the next day.
A copy that doesn't keep its source's time makes that likelier. An open file that hasn't been written since midnight holds the day in any case ([T110](bugs/T110.md)).

## Options that failed

Only the first was built.

| Option | Why not |
| --- | --- |
| Mark a day whose packets came before it began, until more is sent | Each way of sending a file again needed its own case. A stray that first came after midnight, as in a backlog, was never marked |
| The acknowledgement names the days that gained packets | It misses that backlog too, and a lost answer would cost five minutes |
| Only a file that begins in a later day counts | A growing copy that crosses midnight would hold the day until the next rotation |
| A least number of later packets | A quiet tap would always wait, and a burst of strays would pass |
