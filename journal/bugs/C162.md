# C162: a full cluster can't make room if one matrix's repair doesn't fit

Status: fixed while the copies that one node must gain of one day fit in 15% of its disk (11% of a disk under 29 GB). The limit was 2.5% of what the node holds (3.75% of a small disk). Beyond it, the wait remains.

- **Found by** a developer, as what [C161](C161.md) leaves.
- **How it showed:** In the simulation, a node of a full cluster was drained and switched off. The oldest published matrix had no room for its missing copies. Uploads were refused, and nothing was deleted.
- **Cause:** A day's captures may go only when its matrices have all their copies, and only their going would make room for those. Once in that state, [invariant 5](../../docs/architecture.md) forbids every deletion that would help. So the room must be kept beforehand.
- **Fix:** Uploads and other repairs leave free twice a node's share of the largest day's matrices, among the days that still have published captures (`room_estimates.repair_share`). The coordinator has those sizes from its audits, and its heartbeat gives the share.
  It is twice, since a zone's last node gains all that the lost one held, which was up to 1.8 times the average. It is at most what the published captures take, so their going makes up for it, and at most 15% of a disk. Nothing changed in what may be deleted.
- **Cost:** On large disks, captures go sooner where one day's matrices are over 2.5% of all that is stored. By projection they are 0.7% at the sites of [sizing](../../docs/sizing.md). On full disks, other repairs may have to wait until captures have gone.

| Option | Outcome |
| --- | --- |
| Give that repair the whole reserve, and others none | Tried earlier, and stuck with three sizes of day. On large disks it only doubles the limit |
| Keep half of a node's share free | Built. It is enough for four nodes without zones, but six in three zones stayed stuck, since one node took all the lost copies |
| Let each node go by its own largest day | Not built. An open day would stop its own uploads sooner, with no capture to give up |
| Delete published days' leaves | [Built, and dropped](../lack-of-room.md#what-j316-and-c162-have-in-common). They need not be as large as the missing copies, nor on the same node |
| No limit of 15% | Tried on four simulated nodes, with files of 30, 600 and 1,500 packets. The first stayed stuck, as its captures are far smaller than its matrices. The other two recover either way, but their uploads stopped with disks 60% full instead of 81%. So captures would go sooner, for a fault that may never come |

- **What remains:** Beyond that limit the data is kept, uploads are refused, and `health` names the day. So it can be if the missing copies are larger than the node's share of all published captures, or if rounds had used the reserve before the loss. More room ends the wait, and so does `delete` of some whole day.
- **Tests:** `test_captures_make_room_after_a_lost_node_though_their_matrices_are_large`, in `tests/placement/test_room_in_time.py`, also checks the disks at the moment when the captures expire. Its three cases pass with each of six seeds, and 15 of those 18 fail without the fix.
  Days that took 16 to 19% of the lost node's disk still waited. On four real nodes with quotas of 200 MB, an upload 15 s after the loss was taken and the day's cells were right, but the old code made room in that run too.
- **A replaced test:** The old expected failure lacked one blob of 22% of a disk. One of its three remaining nodes was full without holding any capture's bytes, so no expiry could have made room.
  Its scenario is now `test_captures_stay_while_no_disk_has_room_for_one_blob_of_their_matrix`, in which larger disks end the wait. Added nodes didn't, with or without the fix: the journal couldn't record them on the old nodes, whose disks of 33 kB had about 1 kB left.
