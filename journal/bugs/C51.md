# C51: a mistyped quota on most nodes had published captures deleted early

- **Found by** an independent tester of the fixes to storage.
- **How it showed:** Four of seven nodes were started with a tenth of their quota. Their copies filled the other three, and the oldest day's captures went.
- **Cause:** [A disk that had lost its room](C35.md) was known by comparing it with the median, which was now one of the four.
- **Fix:** It is also compared with the third best, since three nodes are enough to take the copies over. One that its quota limits is compared with the best, even in a cluster of three. Once all disks have shrunk alike, their new sizes count as their own.
- **Cost:** If most disks are meant to be smaller and three are not, each of the smaller must be drained and started again, or a full cluster waits. So must a node whose quota is lowered by a fifth more than another's. For a quota that every node has, see [C110](C110.md).
- **Test:** `test_a_quota_that_is_too_low_on_most_nodes_costs_no_capture`, in `tests/placement/test_room.py`.
