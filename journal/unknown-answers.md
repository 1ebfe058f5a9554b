# "Unknown" is a third answer

## The problem

Two reports rounded ignorance to a verdict. A drain took a copy that couldn't be read for no copy, and let the node go that had the last one ([C231](bugs/C231.md)).
A recount turned five kinds of error into "nothing", so a full disk was reported as a lost capture ([C204](bugs/C204.md)).

## Drains

A former node of a group is kept while it lists a blob that no node can read. The first trial kept it only for blobs of something that the audit calls lost.
But an audit doesn't say "lost" while the other holders are merely silent, and the unreadable copy may then be the last one too.
To keep the node while anything at all is amiss in its group, as for a failing disk, would let another day's loss hold it for good.

A drain that can never end used to time out without a cause. It now fails after 15 s, and names the day, if the node has any part of something lost.

## Recounts

A node answers with the piece, with nothing if every holder said that it has none, or with the obstacle. One node's "nothing" settles it, since that node asked them all.
Otherwise `count` raises `Uncounted`, which carries the pieces that did succeed, so a round's next try needn't make their leaves again.
Rounds decide as before, by the audits. Only their message changes, and only if the obstacle is other than a silent node.

A wrong guess: `verify --deep` first got the obstacle as "unavailable". Its reply begins before the outcome is known, and each beginning renews a client's patience, so it was still asking after 120 s.
The node has tried three others by then, so the obstacle is now listed as that capture's problem.

## Rot

Nothing can know of damage before it is read, as [J5](bugs/J5.md) proves, and `health` says how long ago that may have been. So that is a stated limit, and its test, which could never pass, is deleted.

## What a test found

An independent tester drained real nodes whose last copy was spoiled in five ways. The drain still let the node go, in 1 and 7 s, if the copy's inode couldn't be looked at.
A survey left such names out, as it did a folder that can't be listed. Only the node's next probe called the disk failing, and an audit could come first.
The survey now returns those names, and a node counts as lacking a blob only if it has looked. So those drains also name the day, where an unlistable folder used to time out.

Not changed: a copy that has failed its checksum is in quarantine, and keeps no node. If only that read was damaged, and it was the last copy, the drain lets it go. This is by reading.

A rebuild on disks over their quota named the full node, and succeeded once the quota was raised.
