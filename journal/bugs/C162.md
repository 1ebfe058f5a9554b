# C162: a full cluster can't make room if one matrix's repair doesn't fit

Status: open where the missing copies exceed 2.5% of what a node holds. [The reserve now grows](../lack-of-room.md#room-for-what-the-captures-wait-for) with that, so large disks no longer stop at 1 GiB. No fix for the rest keeps the other promises.

- **Found by** a developer, as what [C161](C161.md) leaves.
- **How it showed:** In the simulation, a node of a full cluster was drained and switched off. The copies that the oldest published matrix lacked on one node were more than a quarter of its reserve, which is 3.75% of a disk and at most 1 GiB. Uploads were refused, and nothing was deleted.
- **Cause:** A day's captures may go only when its matrix has all its copies, and only their going would make room for those.
- **Tried:** In the simulation, that matrix's repair was given the whole reserve, and all other repairs none. The cluster stayed stuck with each of three sizes of day. That only moves the limit, and takes the room of rounds and of other repairs.
- **Why no fix is possible:** The missing copies are larger than the free room, so something must be deleted first. Garbage and replaced versions have gone, which leaves matrices, unpublished captures, and captures whose matrix lacks a copy.
  [Invariant 5](../../docs/architecture.md) forbids each of those. To let the last kind go would leave two copies of a matrix that can't be made again, and to take some of their shards would do the like to captures that are still promised.
  A reserve that grows with the matrices could make the state rarer, but a matrix's size is known only once it is written, and a cluster of 0.5.0 may be full already.
- **What happens:** The data is kept, uploads are refused, and `health` names the day. More nodes end the wait, and so does `delete` of some whole day.
- **Test:** `test_room_is_made_though_the_only_published_matrix_has_no_room_for_its_copies`, in `tests/placement/test_room_for_repairs.py`, is expected to fail.
