# K6: The documents contradicted each other in 20 places

- **Found by** a review of the manual, which numbered them U1 to U20.
- **Cause:** A page stated a rule without the exception that another page gave.
- **Test:** None but the check of links. These are faults of wording.

| Id | The rule and its exception | How it was settled |
| --- | --- | --- |
| U1 | Order doesn't matter, yet the first file counts | Overlaps now count alike in any order. The pages say that of two files which can't both be taken, the later is refused |
| U2, U3 | No incomplete day is complete, and no packet counts twice, yet some losses and copies don't show | The promises link to those limits. The cases that can be seen are [bugs](../known-issues.md) |
| U4, U5 | A capture outlasts two machines, yet copies may share one | Fixed for full disks ([C403](C403.md)). The taps' page says that three machines must be up |
| U6, U8 | The changelog said "no file" and "every reader" | It says which |
| U7 | Captures are kept until publication, yet a day can be given up | No fault. P1 names that step, which is refused for a day that is whole ([O401](O401.md)) |
| U9 | Answers are exact, yet `diff` scales | The page says so |
| U10, U19 | What `drill` answers after expiry, and what has no taps | The two pages agree |
| U11 | An archive is never overwritten, yet `--check` replaces | The page names `mended/` |
| U12, U13, U14 | The worst close, the largest run, and the cost of a slow node | The README has the same figures as the pages, and names the failed run |
| U15 | Stripes need six nodes, or six machines | Six machines |
| U16 | Status 200 is success, yet `open-upload` can fail under it | The API's page says so |
| U17 | `--give-up` is for lost data, and for a lost archive | The command's row names both |
| U18 | No capture expires before its bytes, yet old days have none | Those don't wait |
| U20 | Nothing needs root, yet some slow tests do | The README says so |
