# One key space, one kind of task

**Problem.** A day has 25 periods, each in two orientations and three families. As separate matrices that is 125 things to cut,
store, copy and check, and a tiny `build` would pay for dozens of fsyncs. This was decided by reasoning, before any code ran.

| Option | For | Against |
| --- | --- | --- |
| A tile list for each period, orientation and family | Simple keys | The planner balances five lists a period. IPv6 and unaddressed lists are tiny, and still cost a file and three copies each |
| Orientation and family as the first byte of the key | One list, one cut, one task. A small period is one file | A summary needs a part for each section, and a tile may hold keys of two widths |
| The period in the key too | One list a day | A finished hour would share tiles with a growing one, and be rewritten |

We took the second. Bounds are plain byte strings, so the planner never knows a key's width.

**Coverage is a cutoff.** The first idea was a set of (receipt, hour) pairs for every tile. A snapshot that always covers receipts 1 to n needs one number,
and "a version contains the previous one" becomes a comparison. Inside a round, leaves are numbered in the order that the tree adds them, so each partial
covers one interval. The price: one unreachable capture holds back the progress report of everything after it. Publication must wait for it anyway.

**Levels are planned one at a time.** We meant to plan the whole tree from the leaves' samples. Arithmetic stopped that: a full day's leaves hold about
ten times the cells of its result, because busy pairs recur in every leaf and a scanner's don't. Upper levels cut from leaf samples would get ten times
too many tasks, and the scanner's would be several times the size of the rest. Each level is now cut from the block index of its real inputs,
which costs nothing to sample. The price is a barrier between levels within a band. skew.md has the resulting balance.
