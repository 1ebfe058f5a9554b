# Thousands of workers that start with the control nodes

**Problem.** When 1,000 workers started together with three one-core control nodes, etcd had not started after four minutes (bottlenecks.md, item 15). A power cut does just that.
Each worker asked to join every 0.2 s. The control nodes must ask each other before etcd may start, and gave each such request one second, in the same queue as the workers'.

`python -m bench.cold_start local FOLDER --joiners N --limit 120 --scenes founding restart` shows it on one machine. A joiner is the real follower, with its own port and TLS connections, and no data.
Each real control node shares one core, and its etcd, with five busy loops. The joiners had ten cores of an AMD EPYC, which two runs at a time mostly shared.
A founding starts from empty disks, and a restart follows a kill of everything.

Seconds in each of three runs, before (`4919c7f`) and after. "None" means not within 120 s, and a founding that fails leaves nothing to restart:

| Workers | Scene | First coordinator, before | After | All up, before | After |
| --- | --- | --- | --- | --- | --- |
| 1,000 | Founding | 18, 20, 15 | 11, 11, 9 | 26, 25, 20 | 50, 48, 47 |
| 1,000 | Restart | 8, 17, 43 | 6, 6, 6 | 13, 26, 46 | 7, 7, 7 |
| 2,000 | Founding | 61, none, none | 14, 16, 12 | 88, none, none | 89, 92, 87 |
| 2,000 | Restart | 76 | 6, 6, 6 | 94 | 11, 9, 9 |

**A restart no longer grows much with the cluster, and a founding of 1,000 takes twice as long as it did.** We accept that, since a cluster is founded once.
In one run each at 1,000, all were up 9 s after two control nodes returned from a 30 s outage, against 23 s before (`--scenes founding restart quorum`).

Small clusters are as fast as they were: with 6 workers and no busy loops, three foundings took 2.4 to 3.2 s, against 2.8 to 3.3 s.
No message has changed. With 100 workers and no busy loops, new workers joined control nodes at `4919c7f` in 2.6 s, and old workers joined new control nodes in 4.2 s. Old workers aren't paced.

## The five changes

1. **Pacing.** A refusal says how many nodes are asking, and a restarted node has the number on its disk. Each pauses for so long that all together ask a control node about 40 times a second.
2. **A worker keeps its place in the queue.** It allows 1 s more for every 20 nodes, since a connection that is given up still costs its handshake.
3. **So does the gate.** One request to each other control node may outlast its second. Its answer is dropped, so the gate still judges only by what it asked in the present wait, but the next request finds an open connection.
4. **Relays stay as they are** until the roster has been still for 5 s. Each join would otherwise shift the teams, and the connections that pulses use.
5. **A restarted node that the roster has right stops asking** at its first pulse. Audits learn of a restart from the echo's `boot`. A draining node, or one whose address or zone has changed, differs from the roster and still joins.

We took out each of the last four, hoping to delete it. These are single foundings of 2,000, with more busy loops for slower control nodes. Seconds to the first coordinator, and to all up:

| Without | 5 loops, 120 s allowed | 11 loops, 200 s | 23 loops, 150 s |
| --- | --- | --- | --- |
| Nothing | 12 to 16, 87 to 92 | 36, 112 | 105, none: 875 had joined |
| 2 | 11, 75 | 29, 139 | |
| 3 | 14, 91 | 40, none: six coordinators in turn | |
| 2 and 3 | | 56, none: four coordinators in turn | etcd never started |
| 4 | 16, none: nodes were called down 1,782 times | | |
| 5 | 19, 94 | | |

At 1,000 workers and five loops, taking out 2, 3 or 4 made no difference. All stay, on evidence of differing strength:

- 4 is needed at 2,000.
- 2 and 3 matter only on slower control nodes, where the original failure comes back without them. Single runs don't show that both are needed, and we can't explain why coordinators were deposed without 3.
- 5 saved no time: a restart took 9 s without it. It stays because a paced join can come over a minute after the start, and would put back into service a node whose drain had begun in between.

The rates of 40 and 20 a second were not varied in these runs.

## On separate machines

Three real control nodes, and joiners on 18 more one-core machines. One founding each:

| Workers | A control node's share of its core | Before | After |
| --- | --- | --- | --- |
| 1,008 | All | 5.4 s | Not run |
| 2,016 | A third | 19.7 s | 83.3 s |
| 2,016 | A tenth | No worker had joined after 100 s | About 1,900 had joined after 150 s, under two coordinators in turn |

So a thousand joiners alone don't cause the collapse. On the 1,000 machines each control node's core also ran tunnels to a thousand peers, where here it has 18, and we think that is what starved it.
Pacing makes a healthy founding four times slower, and lets a starved one go on. We couldn't afford to start 1,000 machines again.

It also has a cost that we met by accident: workers that had just been told of a crowd of 2,000 by a dying control node took over half a minute to join its 21-node successor.

## What failed, and what it costs

With only four cores for 2,000 joiners, the new code's founding did not settle in 120 s, and nodes were called down 1,449 times. The old code's took 59 s, with 2,942.
With ten cores no node was called down in any of the new code's runs at five loops, so we blame the joiners' own load. Give them a core for every 200.

A node that hears no pulses now waits 53 to 103 s at 2,000 nodes before it asks again, where it waited 23 s. It then pauses for up to 75 s after each refusal. These follow from the constants.
They delay the return of a node that was cut off until it was given up on, and the gathering of running nodes for a restore. A node that is started again asks at once.
