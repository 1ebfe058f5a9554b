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
