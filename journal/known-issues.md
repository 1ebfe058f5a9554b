# The open faults of release 0.7.0

The worst come first. Each link gives the cause, and what was tried.

| Effect | When | Bugs |
| --- | --- | --- |
| Too much access | Until it is revoked, a stolen worker can read data, miscount and halt the cluster. By filling disks, or by forging reports of disks or clocks as a relay, it can have published captures go early, though only once their matrix is safe | [machine-keys](machine-keys.md) |
| Too much access | A node whose pause a hypervisor hides from every clock may take a revoked token for a minute. One machine can't show this | [D10](bugs/D10.md) |
| A misleading finding | `hunt` joins a host's two scans of one side in a day. A flood of which one source has half, or whose victim answers with over ten times the packets, is listed as transfers | [hunt-history](hunt-history.md) |
| A refusal | Two unlisted taps see little but the same broadcasts, or a file must be compared with one that is no longer kept. List the taps, or give `--separate` | [shared-packets](shared-packets.md) |
| A refusal | A writer is restarted with over 2 s of overlap, so that its first file has packets of the last one. That file stays on its tap and holds the sign-off. Cut the overlap out, or give `--separate` to count it twice | [shared-packets](shared-packets.md) |
| A wait | A cluster of three with a node off can't migrate from 0.4.0 | [O24](bugs/O24.md) |
| A wait | A restore drops a sign-off that followed a withdrawal, if 0.5.0 had served from both the lost catalog and the old one. An open file of under 100 packets is sent up to five minutes late | [O48](bugs/O48.md), [T72](bugs/T72.md) |
| A wait | What `rsync --append` adds to a file that `--remove-sent` has just removed needs another run of rsync. A deleted day needs `send --done` if it had more of a file than the watcher had sent, even once all of it is back | [T81](bugs/T81.md), [T142](bugs/T142.md) |
| A wait | A full cluster has lost a node, and the copies that one node must gain of one day's matrices don't fit in its reserve, which grows with them up to 15% of the disk. It refuses uploads until it gets more room | [C162](bugs/C162.md) |
| A wait | A shard is missing, and disks have no room for five more (at most 160 MiB), as with quotas of a few GB or less. It isn't made again, and whatever must read it stops and names the full node. Raise `disk_bytes` | [C204](bugs/C204.md) |
| A wait | Disks are full, and the oldest day's bytes need more room than the disks' reserve. Its captures then stay, and uploads are refused until there is more room | [lack-of-room](lack-of-room.md) |
| A needless halt | In a cluster that can serve without workers, such as one of three nodes, a lagging control node and one with an old disk can restart without the third, so that a restore is needed. After a power cut, a restore can ask for `--without` though every disk is sound. So it can if a history is lost within 5 s of its first new node | [J4](bugs/J4.md), [J26](bugs/J26.md), [O130](bugs/O130.md) |
| A wait | The power fails just after a new control node begins to serve, before its progress is recorded. Its disk then passes for an old one, so a bare majority that includes it waits for another control node. Nothing is lost | [changed-tests](changed-tests.md#the-last-changes-of-070) |
| A needless halt | After a power cut, a control node of a lost history can keep a sound majority waiting. Stop it until the others serve | [O202](bugs/O202.md) |
| A crash | A simulation once crashed in a library. That could not be repeated, so it has no test | [J25](bugs/J25.md) |
| Overload | When 2,000 nodes that shared cores were offered a day's files at once, sound nodes were called down, and the rounds fell minutes behind. No such run has reached its close | [J17](bugs/J17.md), [J19](bugs/J19.md), [J32](bugs/J32.md) |
| Overload | In a backlog, thousands of senders drop their calls for leases after a fixed time and ask again, as your own clients of `/v1/open-upload` might. In a simulation, some then had no lease after three times what the queue needs. Wait for as long as the reply sends spaces, as `send` does | [changed-tests](changed-tests.md#the-last-changes-of-070) |
| Overload | Hundreds of unlisted taps have sent long files, and live taps then send appends for the same time. List the taps | [large-site](large-site.md) |
| Slowness | A close straight after a day's backlog takes 22 s. Small late files cause far larger writes. With 300 live taps and one-core control nodes, `--so-far` was over a minute old, and the close took 42 s | [large-site](large-site.md), [thousand-machines](thousand-machines.md), [J28](bugs/J28.md), [J31](bugs/J31.md) |
| Slowness | `hunt` took 29 s on a full day without earlier days. A node that turns slow just as a close begins can add 10 to 20 s to it | [hunt-speed](hunt-speed.md), [slow-nodes](slow-nodes.md) |
