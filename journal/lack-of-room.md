# When a cluster lacks room, and what goes then

The first rule asked for most disks to be full, with no litter to explain it. Plain use seldom got there ([C30](bugs/C30.md), [C33](bugs/C33.md)), since a cluster stops taking data before that.

A cluster lacks room when its uploads have stopped, and no odd machine is the cause (`control/fullness.py`).
What goes is the shortest run of oldest days that makes room ([C31](bugs/C31.md), `control/crowding.py`).

Only lasting data counts, and only against the most room that each disk has been known to have (`control/capacities.py`).
Garbage, surplus copies, unfinished files and readers' scratch are taken off first, and a thin stripe's copies keep every capture ([C142](bugs/C142.md)). Surplus copies that wait for a move without room are lasting ([C180](bugs/C180.md)). A disk that has lost room keeps every capture, whatever the other disks are like.
Other files may take a fifth of that room, since logs and the catalog grow too, and a cluster that had to fill the very last of it would never make room.
A quarantined copy counts as lasting, since it may be sound and the last, and goes as soon as a new copy has taken its place ([C160](bugs/C160.md)), or needs its room ([C190](bugs/C190.md)).
A day's captures wait for its matrix's copies, so a part of the reserve is kept for the oldest such matrix alone ([C161](bugs/C161.md), [C162](bugs/C162.md)).

The parts of an upload never count, since nobody knows before its end whether it is a duplicate, damaged or too large. A sender that runs out of room gives its parts up, has a node [try the file](trials.md), and asks for room.
It gets that only if the file has packets that the cluster lacks, and would then fit (`control/wants.py`). Whether it fits is an estimate, which errs on the safe side. A file that seems to fit and is refused again only pauses ([C90](bugs/C90.md)).

These failed, or were weighed and not built:

| Option | Why not |
| --- | --- |
| Call a disk full within one more reserve | The reserve is at most 4 GiB, and leaves set large disks much further apart |
| Believe any full disk that stops the uploads | One quota, zone or other program would cost every day's captures ([C1](bugs/C1.md), [C13](bugs/C13.md)) |
| Know a disk that has lost its room by comparing it with the others | It was built. Each fix left a mix of disks with nothing to compare ([C51](bugs/C51.md), [C114](bugs/C114.md), [C122](bugs/C122.md)) |
| Rely on a full node to delete its scratch | It was built. Room is also made where that node isn't full ([C98](bugs/C98.md), [C120](bugs/C120.md), [C121](bugs/C121.md)) |
| Make no room for a `PUT` that would fit on any other node | On like disks, a tap that always sends to the fullest would wait for ever |
| Count only aborted blobs as garbage | A sender that was killed, or a file larger than the cluster, would cost captures |
| Count the parts of an upload that waits for room as needed | It was built. A duplicate cost captures ([C52](bugs/C52.md)), and a piece that was refused short of full disks got no room ([C54](bugs/C54.md)) |
| Count a file that seems to fit, and is refused again, as twice as large | It was built. Whatever else caused the refusal then cost captures ([C80](bugs/C80.md), [C84](bugs/C84.md), [C90](bugs/C90.md)) |
| Make room for any size that is announced | A mere `Content-Length` would delete captures |
| Know a duplicate by its first packet | A file that has grown would never get room, and a damaged one would |
| Let a begun upload use half of the reserve for all its shards | A file larger than that is refused as before |
| Renew the lease of an upload that is refused | Where no room can be made, its parts would keep the disks full for good |

## Room for what the captures wait for

A day's captures go only after its bytes, services and all their copies are there, and those need room. Four things kept full disks waiting for an operator. Each has a test that waits or fails without its own change.

| What happened | Rule now |
| --- | --- |
| The reserve was at most 4 GiB, of which a repair of the oldest matrix got 1 GiB, however large the disk ([C162](bugs/C162.md)) | It is at least 5% of what the node holds. A pass may use nearly all of that, and the repair half |
| Twelve published days lacked their bytes. Their passes used the reserve up and then kept failing, and no capture goes while one runs | Only the oldest day gets a pass, and none does while other captures can go |
| A group with a tile that has rotted everywhere is audited again every second. Each time an audit was "owed", so the 10 s of full disks began afresh. It didn't show in the simulation until a survey took 0.3 s | Such an audit is no sign of a change |
| A rebuild's packets fitted in the reserve, and its bytes didn't. Both versions stayed, and uploads stopped ([C4](bugs/C4.md)'s script). We had blamed the first version's bytes, which the logs show were there long before | `rebuild` is refused unless all three matrices would fit |

The reserve also [grows with the largest day's matrices](bugs/C162.md), where those need more.
The 5% is from a projection. A full day has about 2.7 TB of captures and 0.45 TB of matrices with all their copies, so its bytes are 1.4% of a week, and the repair after losing one node of four is 0.7%.
It is a share of what the node holds, and not of its disk, so that `cluster up` still starts on a laptop that is 96% full.

### What J316 and C162 have in common

Captures wait for a table or for a matrix's copies, those wait for room, and only the captures could give it. No order of deletions ends that while the captures are all that can go, so the room must be kept beforehand, and it is kept only for published days.

Three simulated disks of 1 MB were filled with one day's files until one was refused, at 0.05 to 1 s a file. A file was 2 to 6% of a disk, with up to a cell for each packet, and in half of the runs the table stood still meanwhile. Then the day was published. In a second set, full clusters of four and six nodes with one to three published days lost a node.

| Still refusing uploads after 150 s | As it is | If published days give up their links' leaves when no capture can go |
| --- | --- | --- |
| Filled by one day, of 48 | 20 | 19 |
| After a lost node, of 24 | 2 | 1 |

Giving up the leaves was built, and dropped: it ends 2 waits of 22, and adds a way to delete. In 13 of the 20 the day couldn't even be published. We put that down, untraced, to files that no round had added, whose tiles need more than the reserve.
What is left to try is to count that debt when a file is admitted. It needs rounds and tables to go on while the disks count as full, and the nodes to know their leaves' bytes sooner than an audit does. By projection the debt of a full-size backlog is a few hundred MB a node, against a reserve of 4 GiB, so it matters on small disks.
[J450](bugs/J450.md) and [O706](bugs/O706.md) have other causes.

### A budget of bytes in place of all this

"The oldest day's captures go while the recorded bytes exceed a budget" would delete some 700 lines, and no disk's report could delete anything. It was not built, since no default is right.

| Default | Why not |
| --- | --- |
| None | Every site that hasn't set it stops when its disks fill |
| All the room outside the reserves | Disks may be 7% apart, and zones further, so uploads stop before the sum gets there |
| Low enough for that, and for the loss of one node in four | That is 0.85 × 0.75 / 1.07, or 60% of a small disk. Such a site would lose three tenths of its data's room, and the upgrade would delete captures at once |
| A share of what the disks report now | One mistyped quota deletes every published capture ([C1](bugs/C1.md)), which brings the guards back |

The disks' room is worked out only after a node's report, or a sender, has said that it is short. Otherwise `RoomMaker.watch` reads a few flags.

## What a test found

Real nodes ran on loopback addresses, with quotas or small file systems, and every day's cells were compared with a separate count. Nothing was lost or wrong in these runs.

| Tried | Outcome |
| --- | --- |
| Disks that 0.6.0 had filled, then an upgrade, a rebuild and four to seven more days | Uploads waited for up to 32 s, and the oldest captures went first |
| A node of a full cluster lost and drained, or its disk emptied | The drains took 21 and 51 s. Where a zone was left with one node, captures took twice the room, so three days lost theirs |
| A day of 0.6.0 taken back onto full disks | It waited 9 s for room |
| Restores with enrolled keys: half enrolled, with a backup of 0.6.0, after a revocation, with new keys, and with an unsigned journal | Right, but a revoked machine [could come back](machine-keys.md#certificates-were-not-enough), which is mended |
| Expiry into an archive, taking back, late files and deletion, between restores and a control node's old disk | Right, with bytes and caveats |

Two messages mislead. On full disks, a `send` whose `--timeout` is a few seconds says that no node answered, as it did in 0.6.0. The drain of a dead node may say to leave it on.

The four [changed set-ups](changed-tests.md#set-ups-that-went-by-the-order-of-tasks) keep every assertion and limit.

`test_days_that_free_nothing...` sized its disks while 96 kB of garbage from the counting of bytes lay on each, so the cluster rightly deleted no capture. It now waits for that to go. It still times out if days expire one at a time.

A case of `test_returns.py` failed while an empty cluster's slots weren't shared out at once. It left a node without room for five shards ([C204](bugs/C204.md)), of whose missing copies `health` said for minutes that they were being made.

`test_uploads_get_the_room_of_added_copies...` asked for a fixed 14 files. For three seeds 12, 14 and 13 fit, and 12, 13 and 14 if no copy is ever added. It [asks for 14 again](changed-tests.md#two-tests-of-room), on disks of a fixed size.
