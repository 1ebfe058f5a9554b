# H26: a node's process that is a second late calls a new token unknown

Status: open. Rank 3, promise.

- **Found by** an independent tester of the fixes to requests and nodes.
- **Promise:** A node that isn't sure of a token says 503, never 403. `token create` returns only when each node has the token, or has been unheard for 4 s ([H16](H16.md)).
- **How it shows:** One child of a node of two cores stands still for about 2 s, during a `create-token`. A request with the new token, sent after that call has returned, gets 403 from it. A command then fails without asking another node.
- **Cause:** `LinkedFollower.on_heartbeat` waits only `FOLLOW_S` for the children, and then echoes for the whole node. So `Heartbeats.tell_all` counts the node as told, while the child's old view is younger than `SURE_S`.
- **Suggested fix:** Have the echo say that a child has missed the beat, and let `tell_all` wait for that node as for a silent one. Or have a child ask the front before it denies a token.
- **Script:** `tests/finds/history/h26_late_child_denies_new_token.py`.
