# A client's requests run on reused threads

**Problem.** 0.6.0's `send` livelocked on 240 nodes: after 220 s, 550 of 720 files were acknowledged, and each sender had 400 to 560 threads.
Every request of an upload, and every attempt of a call, started a thread. For the sake of forked children ([R173](bugs/R173.md)), each thread that ended looked in `/proc` for all the others that were ending. That made ending slow, so more were ending, so it became slower still.

**Decision.** `client/threads.py` reuses threads, and they never end. A thread that does end, such as a user's, only appends its id to a bounded queue, and a fork does the looking.

| Design | 720 files on 240 nodes, one machine of 32 cores | Threads of a sender |
| --- | --- | --- |
| 0.6.0 | Unfinished after 220 s (the study's run) | 400 to 560 |
| Only remove the look (the study's run) | 43 s | Not recorded. The set of ended ids grows until a fork |
| Reused threads | 31.7 s | 88, for eight files at once |

These are single runs on different days, so only the end of the livelock is certain. Forty small uploads started 240 threads, and now start under 30.

**What bounds the threads.** A fixed pool with a queue was rejected without a trial, for two reasons found by reading. A call that waits for a carry could take the last thread while the piece before it queued.
And a queued request looks like a silent node to `Stragglers`, which would send the shard again. So no request waits. An upload's wanted jobs are bounded by its streams and open runs, and it starts none while 32 cancelled ones are still connecting.

`ThreadPoolExecutor` would be the library's answer, but it joins its threads at exit, so Ctrl-C would wait for a silent node.

## Forks

A child that is forked while another thread is in a call can't be made safe: R173 records the locks that were tried. It now raises. The check costs ordinary calls nothing, since it is the fork that looks at the other threads' stacks.

Only frames of the Python interface count. The first idea was any frame of hypersum, but a hedged request that has lost goes on after its call has returned. A program that follows the manual would then have been refused at random.

A folder's workers are started with `posix_spawn`, which needs no pipe that a child could keep open.

R16's script forks while another thread adds up a tap, and expects the child's answer, so it now reports its bug: the child raises.
`test_children_get_a_tap_s_own_hours_once_a_thread_has_added_one_up` replaces it. It requires that error and no hang, and the right answers from children that are forked after the call.
