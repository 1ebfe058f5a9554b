# Late and repeated calls

A client asks a second node when the first is silent, and the first try stays in some socket's buffer. When the partition healed or the paused node went on,
that try was carried out: a `delete` took the next day of that name, and a revoked token came back. Twelve bugs had this cause, of which [H1](bugs/H1.md) is the worst.

## The rule

A call that changes something first fetches a *stamp*: the term, the last commit, the coordinator's steady time and a random id. Every try carries it. The coordinator then does one of three things (`control/decisions.py`):

1. If it has decided an equal call with that id, or decided one after the stamp was given, it returns that outcome. Refusals count, but "try again" does not.
2. If the stamp is of another term, is over 30 s old, or is older than a decision about the same day, tap, token or node, it does nothing. A caller that is still there fetches a new stamp, and keeps its id and its first commit. A call whose day has been deleted since that commit is never carried out. Nor is one whose first commit the catalog lacks, or has been restored since ([O110](bugs/O110.md)).
3. Otherwise it carries the call out, and records the outcome in the catalog for an hour.

A node stamps a call that comes without a stamp, so `curl` and the `send` of earlier releases get the same protection from the node onwards.

## What was weighed

| Option | Why not |
| --- | --- |
| Reset the first try's connection | It is still open when the second try succeeds, and a paused node holds calls up too |
| Have each call name the state that it expects | Each call needs its own field and rule, and a sign-off, a withdrawal and a second sign-off end in the same state |
| Keep the outcomes only in memory | The commonest lost reply is the coordinator's death. Its successor would run a repeated `delete` again, or report that the day isn't there |
| Only replay equal calls | A `publish` whose caller had given up could still meet the next life of its day, for 30 s. Hence the second rule |
| Let any call about a day outdate all others | One tap that signs off in a loop would starve `delete` and `publish`. So a sign-off outdates only that tap's calls |
| Put the outcomes in the journal, so that a restore has them | Each refusal and poll would cost a batch. It wouldn't help after a gap, in an old catalog that serves, or with a stamp that such a catalog gave |
| Take the stamp from a heartbeat | Several changes fit between two heartbeats |

## Cost

Each change takes one more round trip and one more commit. The records lie under `state/`, so the journal and restores never see them, and the stored format is the same.
At most 4,096 are kept. A repeat that comes after its record has gone, and with a new stamp, is carried out again.
