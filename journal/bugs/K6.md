# K6: the documents contradict each other in 20 places

Status: open. Rank 3.

- **Found by** a review of the manual of 0.7.0.
- **Fix:** None. The list has not been gone through, though other fixes may have rewritten some of these passages.
- **Test:** None, since it concerns only text.

| Id | What they disagree on | Where |
| --- | --- | --- |
| U1 | Whether a day depends on the order of files and on listed taps | taps, architecture, captures |
| U2 | Whether a day with losses before ingest is called complete | architecture, caveats |
| U3 | Whether a packet can count twice | architecture, taps, captures |
| U4 | Whether a capture outlasts any two machines | README, taps, placement, operations |
| U5 | Whether a write is refused for lack of machines | architecture, placement |
| U6 | Whether `--remove-sent` needs one writer to a folder | changelog, README, taps |
| U7 | Keeping each acknowledged capture, beside `delete --give-up` and `restore --without` | recovery |
| U8 | Whether every reader is told of gaps | changelog, caveats, console |
| U9 | Exact answers, beside a `diff` that scales | hunting |
| U10 | What `drill` gives once a capture has expired | kept-captures, bytes |
| U11 | Whether `--check` overwrites anything | archive |
| U12 | The worst time of a close | README, benchmarks |
| U13 | The most machines that it has run on | README, benchmarks |
| U14 | What a slow node adds to a close | README, architecture |
| U15 | Whether stripes need six nodes or six machines | operations, placement |
| U16 | Which calls can give an error under status 200 | http-api, changelog |
| U17 | What `--give-up` is for | commands, archive |
| U18 | When the captures of a day without bytes go | bytes |
| U19 | Whether every selection takes `--tap` | kept-captures, bytes |
| U20 | What needs root | README, contributing |
