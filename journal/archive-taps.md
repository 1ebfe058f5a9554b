# How a new site learns its taps

`archive --from` brought days and no taps. In a trial of a failover, the next day was published without a whole tap, with no caveat, and `health` said ok.

These options were weighed by reasoning.

| Option | Why it isn't enough |
| --- | --- |
| List every tap that an archived day names | It revives each tap that was ever retired |
| Put the list into each entry | Every `tap add` would rewrite every day's entry, and a day that has expired would keep an old list |
| The newest list in the archive | A new site's first run writes an empty one. A stale second archive, or a site that has gone back, revives a retired tap |
| Only into a cluster that lists no taps | One `tap add` before `--from` would silently lose all the others |
| **Date the operator's word on each tap, keep each list that differs, and take the latest word** | Chosen |

A retirement is a word too, so it travels. A setting that the later word doesn't give, such as `--writers`, is taken from an earlier one.
A cluster that takes one day back for study also gets the taps, and is told so. To wait for a tap too many is the safer mistake.

An archive that only earlier releases wrote has no list. Its last day names the taps that signed it off or had to, and those are listed, with that day's silences. It can't show a tap that was retired after that day, or that a tap signed off without being listed. `--from` names what it lists, and any dated word goes before these.
