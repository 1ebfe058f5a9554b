# The history check's one report of a `crash`

**Problem.** The check of recorded histories once reported a `crash` on 0.6.0, with seed 255110 and 300 s of faults, on a busy machine. Its record wasn't kept, and seven reruns were clean.

The judge gives that name to four things: a traceback, status 500, a node or watcher that ends by itself, and a command that hasn't ended after 150 s.

**Runs.** All were of 0.6.0 with that seed, and kept their records. The check asks for about three cores.

| CPU for each run | Runs | Result | Longest command |
| --- | --- | --- | --- |
| About one core | 6 | No promise broken, in 1,378 to 1,619 entries each | 49 to 73 s |
| Half a core or less | 2 | `crash`, twice in each: a `manifest` and an `export` were ended after 150 s | |
| The same | 2 | The check itself failed, when its own `health` took over 150 s | |

**Explanation.** The report repeats when the check is starved, and is then its time limit. In those stretches every command was slow. `tap retire`, which makes one small change, took 93 and 107 s, and 1 s once the load had ended.
The check's plain HTTPS requests, which start no process, went on being answered: 67 of 67, and 54 of 56. So the cluster served, and the commands lacked CPU. Linux shares the CPU out by session, and all the commands are in one.

The six clean runs logged no traceback, and neither starved run that was judged had any other finding. The first report's record is gone, so it can't be shown that it was this. It is the only kind of `crash` that 17 reruns have given, and nothing was changed.
