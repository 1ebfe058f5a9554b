# When a cluster lacks room, and what goes then

The first rule asked for most disks to be full, with no litter to explain it. Plain use seldom got there ([C30](bugs/C30.md), [C33](bugs/C33.md)), since a cluster stops taking data before that.

A cluster lacks room when its uploads have stopped, and no odd machine is the cause (`control/fullness.py`). An upload that waits for room needs its parts.
What goes is the shortest run of oldest days that makes room ([C31](bugs/C31.md), `control/crowding.py`).

We weighed these, and built none of them:

| Option | Why not |
| --- | --- |
| Call a disk full within one more reserve | The reserve is at most 4 GiB, and leaves set large disks much further apart |
| Believe any full disk that stops the uploads | One quota, zone or other program would cost every day's captures ([C1](bugs/C1.md), [C13](bugs/C13.md)) |
| Count only aborted blobs as garbage | A sender that was killed, or a file larger than the cluster, would cost captures |
| Let a begun upload use half of the reserve for all its shards | A file larger than that is refused as before |
| Renew the lease of an upload that is refused | Where no room can be made, its parts would keep the disks full for good |
