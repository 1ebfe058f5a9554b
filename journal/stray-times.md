# Stray times

## The problem

A file covered all the time between its earliest and its latest packet. One filler or wrong timestamp stretched it over decades, which refused sound files ([P301](bugs/P301.md), [P302](bugs/P302.md)), made each upload read all before it ([P304](bugs/P304.md)), and invented or hid gaps ([P305](bugs/P305.md), [D307](bugs/D307.md)).

## The rule

A file's hours form runs. A run is stray if the largest has ten times its packets, or if it lies in 1970-01-01 and the file has another (`plan/strays.py`). It needs only the hourly totals, which every release has stored.

| Option | Verdict |
| --- | --- |
| Pass over an overlap that is a tiny share of the upload | Not built. A large merge would count a small file twice. So an hour is passed over only if it is stray in both files |
| A run is stray below a share of the whole file | Not built. A quiet writer with twelve lone packets would have only strays |
| A share of the largest run alone | A quiet link's file can be mostly fillers, and its real hour would be the stray. Hence the rule for 1970 |
| Store each file's real first and last microsecond | Not built. It would save a short reading for each rotation with strays, but older receipts need the hours anyway |

A receipt has only its own day's hours. The rest of its file is taken for one run, which joins a run that touches that midnight. That hid gaps ([H607](bugs/H607.md)), so from format 5 on it also notes the strays that the whole file shows in and beside its day. The estimate stays only for older receipts. It was first kept for all, since it makes strays of a file that is scattered over hundreds of days, but it did so to sound files too ([H1001](bugs/H1001.md)).

## Wrong guesses

- **The common time is just the hours that both files have.** That narrowed it for files with no strays too, so fewer were read, and the fault tests found forks that should have been refused. It is now the time that both cover without strays, and any in which one's strays meet the other.
- **Two strays never need comparing.** After a deletion, the strays of a receipt with no sample are all that is known of its file. Those are still compared.

## What is left

- A wrong time in a file's own hours, or next to them, stretches it by up to two hours.
- A quiet link's real burst can pass for strays, so one of eight packets is still compared ([H505](bugs/H505.md)).
- An append with a stray has packets in two days, and such appends aren't compacted.
