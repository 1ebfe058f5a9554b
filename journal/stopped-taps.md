# Naming a tap that has stopped

## The problem

A listed tap that sends nothing is named, since its sign-off is missing. An unlisted one left no trace, so a day without a whole tap passed for complete. A review also found that `status` said "published", and `verify` "is sound", of a day that lacked 5.5 hours.

## Options

A tap that is in the day before and not in this one is now a gap of the whole day. The question was where to learn the taps of the day before.

| Option | Cost | Verdict |
| --- | --- | --- |
| Each reader opens the day before | One more call and manifest for every question, and a pinned version's caveats would change with another day | Not built |
| The coordinator reads that day's manifest before it publishes | No new field in the catalog, and it works for days of earlier releases. But a close could wait 2 s for another day's nodes, and would then name nobody | Built. Its core is in `experiments/stopped_taps_by_manifest.patch` |
| A publication notes its unlisted taps in the day's record | No reading. A site that lists its taps stores nothing | Chosen |

The manifest stores the result, so an archive and a pinned version have it too.

## Keeping what is known

Release 0.10.0 worked the gap out anew for each version, from a record that a deletion, an expiry or a failover emptied. So a late file lifted a gap that no packet had filled ([O1001](bugs/O1001.md), [O1002](bugs/O1002.md), [R1006](bugs/R1006.md)), and a folder had no such gap at all ([K1045](bugs/K1045.md)).

| Option | Verdict |
| --- | --- |
| Only keep the senders of the day before through its deletion | A site that takes back only this day lacks them, and so does one whose day before is sent again |
| Only carry the last manifest's taps on | A matrix that is made again after a loss has no manifest to read, and a day that is first published late has no last version |
| Make a new version when the day before is published later | A round and a number for a caveat, and none for a day whose nodes are away |
| **Both of the first two, in the publication's record, which readers join with its manifest as they do withdrawals** | Chosen |

A tap that is retired afterwards stays in the gap, since the packets are as absent as before. A folder publishes at once, so there is no time to retire a tap first. There `tap retire` holds for each day after the tap's last.

A day that has expired has no publication, so it keeps such taps in its own record, and they reach readers and archives with its other marks. A day that is taken back learns from the day before at once.
An earlier release's day gives its senders from its manifest when the next is published. That close waits up to 2 s for it, and the next version tries again. See [R1305](bugs/R1305.md).

## What is left

- Two days that both come back from archives keep the gaps that they came with, since the old site may have retired a tap.
- A cluster knows no senders of a day that an earlier release let expire, until that is taken back.
- In a cluster, `tap retire` clears no day that is already published. `tap add --silence 24h` does.
- A folder whose taps are named after their days' folders gets a gap on each day. `build` already advises `--tap` for those.

`status` reads the manifests of at most seven days, and waits 2 s for them, since it is needed most while nodes are down.
