# A node's silence adds up across terms

## The problem

A coordinator gave up on a node after `give_up_node_s` without an echo, counted from the start of its own term at the earliest.
A stress test had twelve real nodes, `give_up_node_s` at 15, and a coordinator that crashed about every 10 s. Three workers died 45 s apart.
No copy was ever made again, and acknowledged captures were lost in three runs of three. With default settings, two orderly restarts put a repair off from 300 s to about 790 s.
Just after each change, `health` also listed no dead node, and said that copies would be made again "in 0 s".

## The options

Only the last was built. The others were judged on paper.

| Option | Why not |
| --- | --- |
| Commit the time of day at which a node went down | An outage of the whole site would count, so every node that boots slowly would be given up on at once. It also trusts the coordinators' clocks |
| Commit each node's seconds at every heartbeat | With a zone of 667 nodes down, that is about 10 kB twice a second for five minutes (projected) |
| Commit them every 30 s | Terms of a few seconds would never add anything |
| Count only nodes that have been called down | That takes 2.5 s of one term, so shorter terms would never begin to count |
| **One running total, and each silent node's starting point on it** | Chosen |

## The rule

At the end of a heartbeat that at least half of the nodes in service answered, its duration is added to the total. A node that missed it gets a starting point, and loses that with its next answer.
A heartbeat counts for 20 s at most, since a longer one means that the coordinator stood still.

- While every node answers, nothing is written and the members aren't walked.
- While some are waited for, each heartbeat writes one number. The list is written only when it changes, and the number no more once all are given up on.
- A term starts with every node down that has over 2.5 s against it. It still sends each of them heartbeats at first, so that one which has returned can object to an old catalog.
- A coordinator that hears under half adds nobody to the list, so its successor doesn't inherit its view of a cut network.

The stress test then lost nothing through 10 terms, and each dead node's copies were back before the next died (one run). A test of whole simulated nodes does the same with terms of 8 s, and gives the node up with terms of 2 s.

## What it costs

After a time in which most nodes were silent, those that stay away get the rest of their `give_up_node_s`. They used to be given up on as soon as half were back.
The heartbeat that a crash cuts short isn't counted, and nor is the time without a coordinator.

## What a test found

An independent tester killed the coordinator again and again, among seven real nodes on busy cores. A node that was paused for 11 s of every 15 was still in service after 23 terms, with `give_up_node_s` at 20, and the dead one was given up on. Workers that came 30 s late after a power cut rejoined by themselves.
With `give_up_node_s` at 10, a dead node's copies were back after about 25 s when each coordinator was killed 2.5 s after its first answer, and after 78 s when that was 1 s (one run each). Such terms count little of their time, and seldom reach an audit.
