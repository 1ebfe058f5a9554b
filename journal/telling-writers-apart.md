# Telling a restart from two interfaces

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

## Wrong guesses

- **Names that differ only in digits are one writer's.** Another interface's last file then passed for a predecessor, and exact restarts of two interfaces fell from 185 to 174 of 200.
- **A receipt knows its file's time.** With a stray it knows only the second, so neighbouring slices seemed to lie side by side.

## Scores

`experiments.overlap_rules` makes 200 taps of each family. A quarter each are sent as they close, by name, shuffled, or followed.
Each cell is exact / refused / counted twice / lost. The last column was measured before the fix for strays, of which these taps have none. Most of its rows also precede the correction of the first wrong guess.

| Family | 0.7.0 | Two files alone | This rule |
| --- | --- | --- | --- |
| Rotations behind a mirror | 200 / 0 / 0 / 0 | 198 / 0 / 0 / 2 | 200 / 0 / 0 / 0 |
| Rotations in a flood | 200 / 0 / 0 / 0 | 200 / 0 / 0 / 0 | 200 / 0 / 0 / 0 |
| Slices | 0 / 123 / 77 / 0 | 164 / 5 / 28 / 3 | 186 / 0 / 13 / 1 |
| Restart | 2 / 115 / 83 / 0 | 187 / 4 / 9 / 0 | 190 / 3 / 7 / 0 |
| Restart behind a mirror | 2 / 3 / 195 / 0 | 123 / 50 / 27 / 0 | 195 / 3 / 2 / 0 |
| Restart in a flood | 2 / 31 / 167 / 0 | 152 / 2 / 43 / 3 | 180 / 2 / 18 / 0 |
| Restart of `eth0` and `eth1` | 0 / 124 / 76 / 0 | 182 / 4 / 14 / 0 | 184 / 4 / 12 / 0 |
| Threads dealt anew (best refused) | 0 / 16 / 184 / 0 | 0 / 192 / 8 / 0 | 0 / 192 / 8 / 0 |
| Interfaces `eth0` and `eth1` | 192 / 8 / 0 / 0 | 107 / 90 / 0 / 3 | 192 / 8 / 0 / 0 |
| Interfaces `red` and `blue` | 192 / 8 / 0 / 0 | 107 / 90 / 0 / 3 | 189 / 8 / 0 / 3 |
| Interfaces named alike | 192 / 8 / 0 / 0 | 107 / 90 / 0 / 3 | 182 / 17 / 0 / 1 |
| All packets on `eth0` and `eth1` (best refused) | 0 / 200 / 0 / 0 | 0 / 33 / 0 / 167 | 0 / 200 / 0 / 0 |
| All packets on `red` and `blue` (best refused) | 0 / 200 / 0 / 0 | 0 / 33 / 0 / 167 | 0 / 42 / 0 / 158 |

Release 0.7.0 is still better where names give no interface. The interfaces that lose packets were all shuffled, and ten of the 17 refusals end when the file is sent again. No generated tap lasts the ten minutes that would refuse the last family.
