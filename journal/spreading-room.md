# Spreading takes only spare room

## The problem

[Spreading over machines](machines.md) gave stored data new homes, and the audit treated the copies that they lacked as repairs.
0.6.0 filled three machines of two nodes to 69% with five published days. After the upgrade each data shard was to get three copies. The disks filled within 10 s, the uploads stopped, and within 45 s two days had lost their captures, with no upload at all.
After one more day was sent, four of the five had. So the site lost data in order to protect it against a failure that had not happened.

## The rule

A blob has homes by machine and homes by node. It belongs at the first only while the disks can spare the room for the difference (`control/spreading.py`).
Everything else follows from the loop as it was: the stated number comes from the copies that exist, and a copy that is given back is a surplus one, which goes only after those that stay have been read.

- An audit has a budget for each disk, and takes blobs whole, since half of a stripe's added copies protect nothing.
- Copies are added down to 5% of a disk and given back below 2.5%, and only as many as that takes. Moves may use the room between, so matrices, which only move, don't wait behind captures.
- Before captures go early, all added copies go. Until they have, they hold deletions back like any other extra copies. That let `is_cut_down` count nodes again, as in 0.6.0.
- A blob that has begun to move is taken back only then too, and only from a full disk to one with room.

## Options

| Option | Why not |
| --- | --- |
| Let added copies hold deletions back, and nothing else | Full disks would stop the uploads until the captures expire by date. Not built |
| Add copies while there is room, and keep them | The next uploads would run out of room sooner, and captures would go for their sake after all. Not built |
| Never add copies to old stripes | It is the least code. But a site with ample room would go without the promise for a week. Not built |
| Give all back whenever room is short | Each few percent of uploads would delete and make again up to half of what the disks hold. It is kept only as the last step before captures go |

## Measured

The same real cluster, one run each:

| | Days that lost their captures after the upgrade | After one more day was sent | `health` before that day |
| --- | --- | --- | --- |
| Before | 2 of 5 | 4 | Critical: no room for uploads |
| Now | 0 | 1 | Warning: survives the loss of 1 of 3 machines, add disks or delete old captures |

The new day cost an old one because it is kept as three copies, and took 96 MB for 49. That is the price of the promise for new captures, and the manual says so.

Eight simulated shapes of 2 to 9 even and uneven machines were upgraded with the fullest disk at 45%, 62% and 79%. In all 24 the upgrade cost no capture, the stated number equalled that on the disks, and an upload was taken.
All reached the number that their machines allow at 45%. With two or three machines, most waited at 62%, and all at 79%.

Seven shapes were then sent files until a capture went, with this rule and with nothing ever moved apart. They took 53 files and 52 in all, and none took more than one fewer.

## What went wrong on the way

Moves were to stay, since going back frees nothing in all. But machines with 2, 1 and 1 nodes at 62% then took 4 files before a capture went, against 16 with nothing moved. Now they take 16.

Three machines of two nodes stopped for good once they were full. Since they can't hold a stripe by machine, the balancer saw no harm in vacating a full node's slot. The old stripes then had five nodes, got full copies, and held deletions back.
Now it asks by node whether a group can hold a stripe, where the machines are too few.

At first a move could be called off like an added copy. On machines with 2, 1 and 1 nodes, one blob then just fitted the budget, left its disk just under the margin, was given back, and fitted again, every few seconds.

A test held the uneven shape to a fixed 14 files, and failed with 13 once days stored more. We suspected spreading, but the full disks had given back every moved copy. Files until a capture went, for seeds 0 to 4:

| Machines | Files |
| --- | --- |
| Named | 13, 16, 20, 16, 13 |
| Named, with nothing ever moved apart | 12, 15, 18, 13, 12 |
| Not named | 19, 21, 25, 17, 16 |

The last row is higher because with names each new blob has a copy on both small machines, which fill first. The test now measures the second row itself, and allows no file fewer.

A shard's added copies went to the next slots on other machines. So of two neighbouring slots on one machine the first got nearly all: 46 shards against 28, and a stripe waited for room that its machine had. A machine's nodes now take turns.

## Limits

- The budget rests on the nodes' reports, and an order can't be recalled. So an audit may add a little too much, which the next gives back.
- A whole slot that has moved to another machine, as from ten nodes up, stays moved. On uneven machines the small ones then fill first, as they would with new data alone.
- A site that is always full may keep some old matrices by node for good. `health` gives the number.
