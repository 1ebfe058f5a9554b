# An empty folder replaces a disk only on the operator's word

## The problem

In 0.9.0 a node that started on an empty folder took its old disk's place at once. Three of six disks were left unmounted at a boot. Their nodes joined with the bare mount points and took uploads, and once the disks were mounted four acknowledged files were gone, though no disk had failed.
A lost disk and an unmounted one look the same, so no rule can tell them apart.

Reading the code showed a second way. After an unmount under a running node, the node made its folders again in the mount point, and wrote its label there at the next heartbeat. That folder then passed for an old copy of the disk at every later boot.

## The options

| Option | Verdict |
| --- | --- |
| A flag, `node --new-disk` | It stays in the unit file, and approves every later loss |
| A flag that names the lost disk | Harmless if it stays, but the operator must look up an id, edit a file and restart |
| An admin call to the coordinator | There is no coordinator when the control nodes' own disks are the empty ones, as on a single server |
| Format every disk before its first start | It would also catch a node that has a new id and a new address. But it adds a step to every new machine, and breaks every script that adds one |
| Only `RequiresMountsFor` in the unit | It covers neither containers nor a disk that is missing from `fstab`. We added it too |
| **A command that leaves a file on the new disk** | Chosen. The word lies on the one disk that it is about, needs no coordinator and no restart, and goes once that disk has served |

`cluster new-disk` refuses a disk that has served, so a unit that ran it before each start would fail at its first ordinary restart.

## The rule

A folder is *empty* if it has no blob, has never followed a trusted catalog, and hasn't been declared new. It may not join under the id or at the address of a known node that has another disk. Three places apply that:

- The coordinator refuses the join, and lists the node in its status until a disk answers there.
- A control node doesn't stand for election, since a coordinator admits itself.
- A restore is refused while any running node is empty. A lost catalog can't say which disks it knew, least of all when its journal lies on the unmounted ones.

A refused node waits and doesn't exit, because its asking is how `status` and `health` know of it. So the disk is usually mounted over a running node. The node compares its folder's device and inode with those at its start before it names a blob, writes its label or records etcd's progress, and it exits at its next probe.

At first an empty control node's etcd member still joined ([no longer](#etcds-folders)). It can't know that it is refused until a catalog answers, and the [gate](etcd-gate.md) already handles empty and old members.

We considered asking for the word whenever any other disk takes a known one's place. A catalog that has gone backwards would then refuse the very disk that could expose it, and damaged labels and swapped disks would each need an exception.

## What failed

- The first version kept a node listed as waiting until it joined again. A mounted disk often just answers its heartbeat, and never joins.
- `cluster up` first checked the folders after it had applied its settings, so a refusal could stop the running nodes.

## What remains

- It is a premise that a node first joins under this release with its disk mounted: until then it has no [seat](#the-mount-in-the-catalog), so no program can tell its disk from a bare folder that holds a `new-disk` file or older data.
- An older copy has the disk's label. If its node starts within 2.5 s of the disk's last echo, it can take one copy of an upload before it is found down. The audit at the next start makes that copy again.
- While 0.4.0's catalog is still being migrated, a node that the new catalog doesn't list yet isn't checked.
- The tests move folders, which changes the inode as a mount does. No real systemd has run the unit.

## Changed tests

These tests empty a disk, and now declare it new as an operator would. None has another limit, workload, seed or assertion.

| Where | What gives the word |
| --- | --- |
| `tests/faults/machines.py` | `Machine.wipe`, and so every `empty_disk` fault. `restore_disk` takes it away again, since an old disk must join without it |
| `tests/simulation/disks.py` | A new `Disk`, and `Disk.empty`. `test_journal_gaps.py` now calls that where it emptied a disk by hand |
| `tests/placement/site.py`, `test_returns.py` | Each new machine, and the case `disk` |
| `tests/support/ops/lost_catalog.py`, `tests/ops/test_maintenance.py`, `test_false_catalogs.py` | Each folder that they remove |
| `tests/releases/{write,history,halted,spoiled}.py`, `bench/day/node.py` | The blank clusters that they start from |

The study's script stops at `cluster up`, which now refuses. A copy starts the nodes by their own commands instead: the three wait, `health` names them, four more files are acknowledged without them, and nothing is lost once the disks are mounted.

## A replaced node and `health`

Once, after a dead node's address had gone to a new id, three blobs had two copies while `health` said ok.
We drew schedules of that in the simulation, with 4 to 7 nodes and uploads under way, and compared `health` with the disks four times a second. About a third showed it, for up to three seconds.

`health` warns that copies are unchecked when a node that may hold some comes or goes. Drained nodes were exempt, since they hold nothing. But a replaced node is marked as drained at once, in the very moment when it is found down, and the newcomer had never held anything. So nothing was said until the next audit, which a backlog may put off for 30 s. The repair itself was never late.
A node is now exempt only once a drain has really emptied it. The test is `test_health_is_not_ok_until_a_replaced_nodes_copies_are_back`.
Of 54 schedules after the fix, 53 were right. In the other, `health` said ok for half a second while the last batch of the journal was being copied. **That remains:** it warns only of missing copies that belong to a day, and shows the journal's as data that is moving.
A node that has just died is still called well until it is found down, which takes 2.5 s.

## A dated word, which was undone

A `new-disk` file that is written before mounting stays under the mount, and lets the node join on the bare folder when its disk is next unmounted. Commit 6c947ba3 dated the word, so that it replaced only an older disk.
It failed eight simulated cases, and was undone. Two, in `test_membership.py`, probably failed because every simulated word had one date. The cause of the others, two of them in `test_early_rounds.py`, was not traced. It also rested on clocks, and left the hidden file valid in a restore.

## The mount in the catalog

Three losses were left: that hidden word, an older copy under the mount point, and a node with a new id and a new address. In the first two the bare folder holds something that passes for a disk. So no file in the folder can settle them.

| Option | Verdict |
| --- | --- |
| The word names the disk that it replaces | It ends only the first. And a word that was given before mounting lets the waiting node serve on the bare folder, which then is an older copy |
| A word counts only if it appears while the node waits | The same, and no disk could be prepared before its node starts |
| The file system's id in the catalog | It changes with every replaced or copied disk, which would need a word again |
| The machine's id in the catalog, for the third | Containers lack one, and cloned machines share one |
| **The catalog keeps how each folder was mounted** | Chosen. It needs no word and no clock, and ends all three |

A *seat* is a node's folder, how far below its mount point that lies, and its path within its file system. The last tells a container's volume from the host's bare folder. An unmount changes that path and leaves the folder deeper, and such a node doesn't serve. At first only the depths were kept, so a node that had run under systemd, which binds its folder onto itself, was refused when it was started by hand. One that the cluster doesn't know is compared with every silent node.
The join, the election and the restore apply that, and so does the node's first heartbeat, since an older copy is sent the disk's. The only way round is another `--dir`, which can't be left lying about.

The cost is a wait for a machine that has no mount where its forerunner, or a silent node, had one. Its log names both remedies.

## The folder in the catalog

Seats read the table of mounts, so they miss whatever that doesn't show: an old disk that is mounted in a new one's place, a link that leads elsewhere, and any node whose last start was under 0.10.0. A tester's scripts, which move folders, still lost two acknowledged files in each of three ways (K1003 to K1005).

The catalog now lists each node's *tenure*: which folder it has, and since when. A folder serves if it is the one that is listed, or if its word is at least as new as each disk that it may stand for. Those are the nodes whose id, address or label it has, and otherwise every node that hasn't been heard since it started.
A folder that has served keeps the date of its tenure as its word. So a catalog that has gone backwards admits the newer disk which can expose it, and a replaced disk never comes back unasked. That ends the objection above, that a word for every other disk would need exceptions.

| What names a folder | Verdict |
| --- | --- |
| The device and the inode | A reboot renumbers devices |
| The file system's id and the inode | XFS makes that id from the device's number |
| The inode alone | Every ext4 disk's root is 2, so a copy from disk to disk would pass |
| A check of the label against its own folder | The original that stays under the mount point passes it. Only the catalog knows which came last |
| The inode and its time of birth | Built first. An overlay numbers its folders anew at each mount ([Y1111](bugs/Y1111.md)) |
| **The time of birth, in the catalog** | Chosen. `statx` gives it, and no copy can set it. The inode serves where there is none |

| How a word names the disk that it replaces | Verdict |
| --- | --- |
| By its id, as an option | Every script that declares a disk before its node starts would break |
| A word for every new node too | The same for every script that sets up a site. While all known nodes answer, a newcomer can hide none of them |
| **By its date** | Chosen. The earlier try compared it with one simulated date for all, and left restores out. A word that comes after a refusal now counts as newer whatever the clocks say, so a wrong clock costs one more command |

Seats stay. They stop a word that is given on the bare folder by mistake, which no date can.

With real mounts of ext4, XFS and Btrfs, six nodes that 0.10.0 had run were upgraded, started on renumbered devices, and booted bare with the control disks then mounted in all six orders. Three disks were then copied to new ones, and the old ones mounted again by mistake. Only the copies needed a command, and every packet was published.

### etcd's folders

Bare folders found an empty catalog, which is how a lost one is restored. A mounted member used to join it and set its own folder aside (O1005). It now waits unless that catalog has been founded or restored. No new founding begins while any present folder has served, and a member stops when most others run another founding.

At first a bare member could still join the real catalog. The run with real mounts showed why it mustn't: at the next bare boot that copy voted as an old disk, beside one mounted member that had lagged. The mounted folder then held a commit that the new leader lacked, and could never follow it. So a member now asks the catalog whether its folder is its node's disk before it joins.

### What remains

- The first start under 0.11.0 takes the folder that it finds, if that has served and `/etc/fstab` lists no missing mount ([N1203](bugs/N1203.md)). So upgrade with the disks mounted.
- A copy of the whole device, as by `dd` or a snapshot, is the same folder, and counts as an old disk. Before Linux 6.9, so does a copy with an equal inode where the file system keeps no times of birth, or on a disk that was formatted in the same second ([Y1110](bugs/Y1110.md)), until it is declared.
- A new node that starts on a bare folder while all others run serves there, unless `/etc/fstab` lists its disk. Its disk is refused when it is mounted later, and the log says to mount the old one.
