# Telling a restart from two interfaces

This rule has been replaced by [counting records](counting-records.md). Its code and experiments are at commit ee06403b.

## The problem

[Joining overlaps](overlapping-files.md) judged two files by themselves. Two interfaces of one tap that both get a few unicast frames then lost packets ([P528](bugs/P528.md)) or had files refused ([P522](bugs/P522.md)), where release 0.7.0 was exact. No threshold helps, since a restart gives the same two files.

## The rule

`plan/writers.py` first says what is known of the two writers, from the day's other receipts and the two names. That sets how much a run must show, and whether scattered common frames refuse a file. A reading is repeated if what is known has changed since.

| Option | Verdict |
| --- | --- |
| Ask for eight frames in every run | Not built. Each short restart on a quiet link would count twice |
| Only third files | In a third of the orders of P522's files, and a sixth of P528's, no third file has come. A refused file is also no evidence for the next, so staggered interfaces would be refused for ever |
| Any two patterns of names are two writers | Not built for runs: `old-` and `new-` are a restart. It is enough to let scattered common frames pass, as 0.7.0 did |
| One pattern of names is one writer | Not built. A receipt's name has no folder, so two interfaces may have one pattern |
| Compare the stations before and after a run | Not built. Raw IP has none, and a quiet link changes its flows as often |
| Take a hole back when the third file comes | Not built. Nothing in a day is ever subtracted or added again |
| **Third files, names of interfaces, and a `build` that waits for the other files** | Chosen |

## Two writers that each get every packet

Their first two files are byte for byte a restart with a long overlap ([J501](bugs/J501.md)), so only what follows can refuse them. Ten minutes of one run were too many: 158 of 200 generated taps ended sooner, and were silently short.

| Option | Verdict |
| --- | --- |
| Refuse once two patterns of names have each rotated within the run | Not built. A restart under a new name gives that if its overlap is one period long, as 4% of the generated restarts are |
| Count the runs between two patterns in the day | Not built. Two names may take turns, as `blue` and `green` do |
| Count rotations along the run | Not built. A file that joins two halves of a run is judged against each half alone, and a refused file breaks the run |
| **Two patterns have each rotated twice beside the other, by their files' times alone** | Chosen. All 200 are refused, and no generated restart is |
| Never refuse under one pattern ([P624](bugs/P624.md)) | Not built. Threads whose names end in their number, or differ only in their folder, would be silently short for ever |

## Wrong guesses

- **Names that differ only in digits are one writer's.** Another interface's last file then passed for a predecessor, and exact restarts of two interfaces fell from 185 to 174 of 200.
- **A receipt knows its file's time.** With a stray it knows only the second, so neighbouring slices seemed to lie side by side.
- **A file's near neighbour is its writer's.** Two restarts, of which the first was long, then passed for one run. A run now ends where the other file has packets between the two.
- **A run passes from file to file through a third.** Writers that rotate together have none, so their run never grew old.

## Scores

`experiments.overlap_rules` makes 200 taps of each family. A quarter each are sent as they close, by name, shuffled, or followed.
Each cell is exact / refused / counted twice / lost. A tap counts as refused even if sending the file again makes it exact.

| Family | 0.7.0 | Two files alone | 0.8.0 | Now |
| --- | --- | --- | --- | --- |
| Rotations behind a mirror | 200 / 0 / 0 / 0 | 198 / 0 / 0 / 2 | 200 / 0 / 0 / 0 | The same |
| Rotations in a flood | 200 / 0 / 0 / 0 | 200 / 0 / 0 / 0 | 200 / 0 / 0 / 0 | The same |
| Slices | 0 / 123 / 77 / 0 | 164 / 5 / 28 / 3 | 186 / 0 / 13 / 1 | 187 / 0 / 13 / 0 |
| One capture cut twice | Not run | Not run | 183 / 6 / 10 / 1 | 184 / 6 / 10 / 0 |
| Restart | 2 / 115 / 83 / 0 | 187 / 4 / 9 / 0 | 190 / 3 / 7 / 0 | The same |
| Restart behind a mirror | 2 / 3 / 195 / 0 | 123 / 50 / 27 / 0 | 195 / 3 / 2 / 0 | The same |
| Restart in a flood | 2 / 31 / 167 / 0 | 152 / 2 / 43 / 3 | 182 / 2 / 16 / 0 | The same |
| Restart of `eth0` and `eth1` | 0 / 124 / 76 / 0 | 182 / 4 / 14 / 0 | 184 / 4 / 12 / 0 | The same |
| Restart of `log.0` and `log.1` | Not run | Not run | 184 / 4 / 12 / 0 | The same |
| Threads dealt anew (best refused) | 0 / 16 / 184 / 0 | 0 / 192 / 8 / 0 | 0 / 192 / 8 / 0 | The same |
| Interfaces `eth0` and `eth1` | 192 / 8 / 0 / 0 | 107 / 90 / 0 / 3 | 192 / 8 / 0 / 0 | The same |
| Interfaces `red` and `blue` | 192 / 8 / 0 / 0 | 107 / 90 / 0 / 3 | 189 / 8 / 0 / 3 | The same |
| The same, with a clock of 100 µs | Not run | Not run | 75 / 125 / 0 / 0 | The same |
| Interfaces named alike | 192 / 8 / 0 / 0 | 107 / 90 / 0 / 3 | 182 / 17 / 0 / 1 | The same |
| All packets on `eth0` and `eth1` (best refused) | 0 / 200 / 0 / 0 | 0 / 33 / 0 / 167 | 0 / 200 / 0 / 0 | The same |
| All packets on `red` and `blue` (best refused) | 0 / 200 / 0 / 0 | 0 / 33 / 0 / 167 | 0 / 42 / 0 / 158 | 0 / 200 / 0 / 0 |

Release 0.7.0 is still better where names give no interface. The interfaces that lose packets were all shuffled, and ten of the 17 refusals end when the file is sent again. A refused tap of the last family is still short of the packets that were joined before the refusal.

## What no rule can tell

When the file comes, each of these has the same bytes and names as the case beside it, so they are left.

| Case | Passes for |
| --- | --- |
| The first files of two threads that each get every packet ([J501](bugs/J501.md)) | A restart with a long overlap |
| An overlap of over ten minutes ([P624](bugs/P624.md)), or one whose files begin together and come first ([P524](bugs/P524.md)) | Such threads |
| Unicast frames between two rotations, with no third file ([P528](bugs/P528.md)) | A restart with a short overlap |
| Two interfaces that are named alike, with no third file ([P522](bugs/P522.md)) | Threads that are dealt anew |
| A restart from `eth12` to `eth1` ([P622](bugs/P622.md)) | Two interfaces |
