# One rule for giving way to a close

## The problem

Moving data doubled a close's round on 445 machines. Moves, compaction, audits and passes each had their own way to wait for a close, with their own limit.
All began when a heartbeat said that somebody awaited a publication. That takes up to 0.75 s, by when most of the round is over, and it did nothing for the uploads, which are two thirds of a close.

## Options

| Option | Verdict |
| --- | --- |
| Wait whenever a round runs | Live taps cause one every few seconds, so all else would starve |
| An extra heartbeat as the round begins | It takes the coordinator's core at the worst moment. Not built |
| A limit in each waiter, as before | Under closes without end, a move made one batch in 30 s |
| **Stand back from the first signs, on one credit** | The signs are a large file that is no append, a sign-off, and a publication's first readers. A second of not standing back earns one, up to 30 |

With one plain credit, ordinary five-minute files could use it up just before a close. So signs leave half of it, for a publication that somebody awaits.

## What stays apart

- A compaction that is under way keeps a fifth of its pace, since its shards would be given up after 10 s of silence.
- Merges are part of a background round. They stop for a minute after a sign-off, and a publication cancels a small round that may be merging.
- Urgent repairs and [their further audits](bugs/J312.md), making room, and audits that an operator waits for don't stand back.
- While a reader waits for a pass, passes [stand back only for an awaited publication](bugs/J312.md).

## A mistake

The balancer first stood back for everything. So a new cluster that got files at once missed the sharing out of its empty slots, which is free, and moved data later instead.

## Limits

A close of tiny files gives no sign before its sign-offs, so only each node's own precedence protects its first half second. Closes that follow each other without a pause use the credit up after about three.
`tests/placement/test_standing_back.py` checks the shares. The gain in seconds has not been measured by itself.
