# A server with many disks is one service

## The problem

The likeliest site is a few large servers. In a trial of 0.9.0, twelve disks needed twelve units, and each node took all the machine's cores. The catalog lay on one of the data disks, and losing that stopped a single server until it was restored by hand. `status` and `health` named only nodes.

## The options

They were weighed by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| One node with several folders | Placement, audits, repair and the restore all take a node for one disk. And a call on a hung disk would block threads that the others need |
| A template unit for each disk | It needs systemd, can't share out the cores, and leaves the ports to the operator |
| **One process that keeps a node running for each disk** | Chosen. The cluster already spreads copies over machines and then over nodes, so nothing changes there |

The catalog gets a node of its own, which placement passes over as it does a large cluster's control nodes. Moving only etcd's folder would not do, since the control node exits or counts as down with its data disk. Until a disk's node has joined, the catalog's holds the journal.

A disk's port and id follow from its place in the list. Taking one out would shift the rest onto each other's addresses, and the cluster would take each for a replacement. Ports that were stored on the disks would have the service read a disk that may hang, and would be unknown for one that has failed. So the order is the rule, `--dir -` holds a place, and a node refuses a folder whose file `place` has another number.

## Folders on one file system

A first start with its `nofail` disks unmounted put every node on the system's disk, where they counted as separate disks, and a later mount hid their data. Now the coordinator admits a disk's node only if no running node of the service has its file system, the catalog's included. A check at the service's start would have had to touch disks that may hang, and would stop a server that has two dead ones. The coordinator already refuses a folder that lacks its mount, so `health` and the log had a place for this too.

A machine without a catalog's node still admits the first of such folders. Separate file systems on one device aren't told apart.

## What was tested

`tests/ops/test_many_disks.py` mounts four ext4 images, and shuts one down under uploads, so that every call fails with EIO. It then restarts the service with that disk dead, unmounts it, and mounts a new one. The day is compared cell for cell, before and after a rebuild.

## What is left

- No real systemd has run the unit, and no disk has hung under a service.
- The nodes get equal numbers of cores, and aren't pinned. A machine with more disks than cores runs more processes than it has cores.
- A single server with three disks or fewer waits after a restart for a disk that has failed but hasn't been given up, as any cluster of under five nodes does.
- Metrics are still served by each node, on its own port.
