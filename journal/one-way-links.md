# Links that work one way, and how old a view is

A heartbeat shows that the coordinator or a relay can call a node. It shows nothing of the other direction.

## The coordinator

Every 2 s a standby asks one of nine fixed nodes to ping the coordinator, which pings back. If that fails and the node can ping the standby, all nine are asked.
If most say so for 10 s, the standby takes over. The compare-and-swap on the head still decides who writes.

| Option | Why not |
| --- | --- |
| Echoes say whether calls to the coordinator go through, and it resigns | A node that can't fetch the view gives no echo. The coordinator also can't know whether another would do better |
| A standby takes over when its own calls fail | One standby with a bad link would depose every coordinator |
| A standby takes over when the heartbeats stop | A term that is writing a restored catalog sends none for a long time |

## A worker

A node pings others only after one of its calls has failed, or been silent for 3 s. It is *mute* if no ping is answered for 10 s while heartbeats keep coming.
It then counts as down, like one whose disk hangs. Pinging all the time would find an idle node's fault too, at a thousand calls a second among 2,000 nodes.

A process whose call to the coordinator has no answer after 3 s pings it. If that fails, and another node's ping arrives, it sends its calls through that node, and checks both ways every few seconds.
To count it as mute was rejected. A coordinator that is deaf or overloaded would then take every node out of service, and a mute node cuts its slow replies, which a standby's canvass needs.

A bad link between any other two nodes is only named ([H130](bugs/H130.md)).

## How old a view is

An echo carries its node's own time, and the next heartbeat to that node returns it. So the heartbeat was made after that time, however long it took to arrive, and no two clocks are compared.
A node's first heartbeat counts from its start. Timing heartbeats by the coordinator's clock was rejected: that needs an offset, which drifts, and jumps when a machine is frozen.

## A join that was held up

A restart puts a drained node back into service. So a join that the network had held up could undo a later drain, and the machine might be switched off while it took copies again.
The coordinator now refuses such a join with a number that names the drain, and a node that has really restarted asks again with it. That costs one round trip.
The test is `test_a_join_that_was_held_up_undoes_no_drain_but_a_restart_does`, in `tests/simulation/test_membership.py`.
