# What one worker's word may do

## The problem

A node halts the cluster by saying that it saw a commit which the catalog lacks. A stolen worker could say so at will ([J309](bugs/J309.md)). It could also have sound nodes say it, by giving them a blob with a journal's name, or by altering an acknowledgement as their relay.
As a relay it could report for its team too: full disks, wrong clocks, and a control node's settings. But one disk may be the only witness of a real loss, so that halt had to stay.

## Claims of a lost commit

| Option | Outcome |
| --- | --- |
| Halt only on two nodes' word | Not built alone. The node that passes an acknowledgement on can be the only witness, and a planted blob makes any number of them |
| Sign each term, and not each commit | Not built. A worker could claim one more commit of a real term |
| **The coordinator signs each commit that it tells of** | Chosen. The proof comes with a heartbeat, an acknowledgement and a blob of the journal, and the label keeps it. A disk that has one takes no commit without |

Labels of 0.7.0, and those from before a site was enrolled or given a new authority, have no proof that holds.

| Whose unproven claim is believed | Outcome |
| --- | --- |
| Nobody's | Not built. It would miss a real loss during an upgrade |
| Any of a commit from before signing began | Not built. A liar chooses the number, and a lost history can run past it |
| A disk's, until the catalog has heard it | Not built. A liar joins with another disk or id |
| **A key's, until all its nodes have followed a catalog that signs** | Chosen. The catalog lists those keys, so a catalog that goes back to before that forgets them too |

An unproven claim is also believed from a control node, from two machines at once, and by a catalog that is empty or halted anyway. Otherwise the node counts as down, so nothing on its disk is deleted, and `health` asks the operator to vouch for it or revoke it.

One case can't be closed. A key that never followed a signing catalog may belong to the last witness of a history from 0.7.0, and a thief with that key can show the same label. It is believed.

## Reports through a relay

| Option | Outcome |
| --- | --- |
| Each node signs its echo | Not built. At the [measured](machine-keys.md) 0.08 ms, 2,000 busy nodes project to a third of the coordinator's core |
| Check only echoes that could lead to a deletion | Not built. Nearly every field can |
| **Each node seals its echo with HMAC, under a secret from ECDH of its key and the coordinator's** | Chosen. The secret is worked out once for each pair |

The seal covers the node's id and the heartbeat's commit, so an echo can't be replayed. A relay may still call an echo unchanged, but not when the coordinator asks for all of a team's, which it does every 5 s at 2,000 nodes. Captures go early only after 10 s of full disks.
A relay that is caught is asked last. It can still keep silent about its team, which deletes nothing.

Looking for the same mistake found two more. Settings were taken from any node's report, and not only from control nodes'. And a worker could join many nodes under many machines' names, and so outvote the clocks. Either could have made captures expire. Now one key has one vote on the time, and a worker's has none on the settings.

## What is left

A stolen worker can read and falsify what it stores and adds, and can fill disks with real data. It can also join many nodes, whose disks then count as any others. Where machines have `ca.key`, each can sign as a coordinator, so nothing is checked.
