# Starting etcd on a disk that may be old

This is the gate of release 0.4.0, whose commands ran at `ded6683`. Rejoining behind a leader is unchanged. [The start without a leader was replaced](control-majority.md).

## The problem

Raft assumes that a member remembers what it acknowledged. A machine restored from an image, or given a new disk, doesn't,
and it can't know. If it then elects a member that was lagging, acknowledged writes vanish without an alarm.
With etcd started plainly, that lost an acknowledged write in 4 of 5 trials:

    python -m experiments.etcd_faults random --count 1 --kinds lagging --disks old --member plain --seed 1   # to 5

So a supervisor doubts the disk at every start. With no leader, it waits for all three log tails, and only the best two start
(`etcd_gate.py`). With a leader among the other two, there were two ways in.

## Rejoining: as a learner, or behind a change of leader

| | Remove, add as a learner, promote | **Commit without it, move the leadership, commit again** |
| --- | --- | --- |
| Restarts one after another, until it serves (median, worst of 12) | 4.25 s, 4.96 s | 0.74 s, 0.82 s |
| It restarts on a good disk, and just then another member loses its disk (one trial) | Had not recovered after 120 s | Recovered in 0.85 s |
| May vote before it has caught up | No | Yes, harmlessly: both peers are proved to hold every write, and refuse their votes to a shorter log |
| Answers before it has caught up | No | No: every read goes through the log |

`python -m experiments.etcd_faults rejoin --member learner|gate`, with a 700 ms election timeout. The learner was the starting design. It is slow because etcd
refuses a change of membership until peers have been connected for 5 s. Its real fault is the second row: it throws a good
disk away and leaves two voters, so one bad disk in that window is fatal. The other way never changes membership.

## Results

`python -m experiments.etcd_faults random --count 60`, seeds 1 to 3 on etcd 3.4.23 and seed 4 on 3.5.16, in separate processes with adverts over TLS:
**240 faults, 13,910 acknowledged writes, none lost on any member**, and no step by hand. The bad disk was old in 54, empty in 52,
had a flipped bit in its log in 53, and was intact in 40. Two earlier runs of the same 240, with a 700 ms election timeout, lost none of 29,318.

| Fault | Count | Worst time from the last restart until all three serve |
| --- | --- | --- |
| One member paused for up to 8 s | 41 | 0.4 s |
| One killed | 43 | 4.4 s |
| Two killed | 36 | 10.1 s |
| All killed | 41 | 4.6 s |
| One lagging, then the other two killed | 46 | 5.2 s |
| All killed, then three more kills during recovery | 33 | 6.4 s |

With 90 MB in the catalog, a member served 1.2 s after a restart on its own disk, and 2.1 s on an empty one.
These runs had no partitions and no real power loss.

## What changed on the way

- **A race, found by reasoning.** A member could pass the warm test, be paused, and still answer "waiting" when it woke. A cold start could then rank it
  third just as it started, and it could elect a bad disk. It now withdraws its advert before the commits that clear it.
- **The first start** is the cold start with three logs that never had a leader. There is no flag to set once and forget. The same rule
  gives the way out of two lost disks: delete the third, and restore.
- **A crash doesn't make a disk count as empty.** That was my first plan. A port in use on all three machines would then have founded a new catalog over
  the old one. A failed member is passed over only if it is the one bad disk, and its folder is deleted only after the other two have committed without it.
- **etcd's own corruption check at start missed a changed key.** It logged a pass in under a millisecond, evidently without asking a peer. I dropped it.
  The supervisor compares its member's revision and key count with the others', and reads every checksum, at each start and every ten minutes.

## Folders from different foundings

The fault checks found this after several restores. Every founding used the cluster's name as etcd's token, so etcd took all their folders for
one cluster. Two members with logs from different foundings started together, served for 12 s, and never had a leader again.
It was worse than it looked. Terms begin again at each founding, so a single disk from before a restore can have the best tail. In
`test_a_folder_from_an_earlier_founding_is_not_taken_for_this_one` such a disk won the election, and acknowledged writes were gone.

A founding's token is now the nonces of the two members that start it. etcd derives its cluster id from that and writes it at the head of
every log segment, so no file of ours can get out of step with the log. Adverts carry the id, and a log that no other member shares counts as empty.
Its folder is renamed to `etcd.discarded` once the other two have committed without it. Two foundings that no two disks share mean two bad disks.
I didn't rank them by time, since no other decision here trusts a clock. Nor does the gate wait, since `cluster restore` needs a running etcd, and the
remedy would be the same. It founds an empty catalog, and the nodes' witnesses halt the cluster until it is restored.
After this change, `random --count 30 --seed 1` lost none of 1,728 writes.

## The price

Once two members have stopped, the catalog waits for all three, where plain Raft would go on with two. Two good disks look
exactly like one lagging and one old.
