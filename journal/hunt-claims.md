# What `hunt` may claim, and what a console link must pin

## The problem

`hunt` was tuned on generated traffic, and then tried on public captures and logs. It crashed on two of a real server's three days.
It called 85 of 150 addresses that only called in "outbound" contacts, and 20 of its 21 "outbound beacons" of one day were replies.
It said "mostly" of three services that had 2.7% of a flood. With no earlier day, 30,000 sources were a flood at one packet each, and "nothing stands out" at two.

The cause of the directions is that a matrix has no flags. That needs a new table, so this change only takes claims away, and tunes nothing.

## Direction

| Option | Verdict |
| --- | --- |
| Guess better, from ports or from which count is larger | No. A failed login and a call have the same counts, and every such rule so far has bred others |
| Null for every finding | Simplest, but it drops what is known and useful: that an upload went out, or that a sweep stayed inside |
| A new field for "the way that the counted packets went" | True, but readers would take it for who called, as they did the old one |
| **Keep it where it doesn't depend on who called** | Chosen: the bulk of a transfer, `internal`, and `external` between two named ends |

Two more guesses went with it. A contact with many peers assumed that they were inside. A flood was `external` whenever its sources were not new, since sides are counted over new links.

`--known` still goes by the way of the counted packets, so `scan,HOST,outbound` dismisses what it did. Only a contact's `inbound` and `outbound` are refused: they rested on the guess itself, and could hide a real call.

Scans, floods and beacons keep their kinds and ids, and their `why` says that the packets may be calls or replies, since an alert travels without the manual.
The commands of beacons, contacts and even transfers now list both ways. The one-way list showed the caller's high ports whenever the guess was wrong.

## With nothing to compare

The rule of under 1.6 packets for each of 1,000 peers is deleted; commit ee06403b has it. In its place, a day without a baseline ends with the first three hosts of four top lists.
They are findings of the kind `largest`, so that the text, the JSON, Python and the console all have them. A follower leaves them out, since a top list changes all day and is no alert.

The price: with no earlier day, a scan or flood that fills the whole capture evenly raises no alert, and is only `largest`. A follower's first hour is such a capture.
`bench.hunt --only steady` lost one of its figures: an even reflection that lasts all of a first day was found from 6,000 sources, and now at no size. The others stayed, with no false alarm.
"Nothing stands out" is gone too. An empty list is "no findings", and says so if packets may be missing.

## The crash

A day's rise was cut into stretches and a rest, and the rest could stand out with no packet in it: the ordinary hours alone topped an earlier day of a few seconds.
The same cut of new peers could leave a rest with no hours, and is guarded too.
`tests/analysis/test_hunt_odd_days.py` hunts and follows random small stores. Before the fix it hit this crash in 1 of 120 seeds. After it, seeds 1,000 to 2,999 passed, with warnings as errors. The suite runs twelve, and the one that failed.

## The console's links

A link named the versions of its own days, but findings also rest on seven earlier ones, so a late file for one of those changed them under the same "version 2".
The hunt view now adds those days to the link's `version`. A second field would have had to be kept in step by every link and menu that changes the day.
Only the findings look them up, so a link whose earlier day has expired still shows its cells. A changed earlier day gets its own notice, and doesn't mark the page as superseded.
Compare and New since already named all their days. A copied command now names its version in a range too.

A link still can't pin the files of `--home`, `--known` and `--watch`, nor tell a day that was deleted and sent again from its first life, if the numbers agree.

## Changed tests

No fault test changed. These others did:

- Those that expected a guessed direction, the old words, or a link with one number now expect the new ones.
- `test_hunt.py` no longer expects the two floods that only the deleted rule found: an even reflection that lasts all of a first day, and a server with 1.45 packets a client.
- `test_follow.py` gave its follower a scan as the only hour of a store. It now adds a calm hour, or a day before, and puts its second scanner in another /24.
