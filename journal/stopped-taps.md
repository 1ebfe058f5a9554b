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

## What is left

- The day before must have been published by this release, and before this day's version was made.
- A folder names no such tap. Its taps are often named after folders of one day each, and it has no way to retire one.
- `tap retire` clears no day that is already published. `tap add --silence 24h` does.

`status` reads the manifests of at most seven days, and waits 2 s for them, since it is needed most while nodes are down.
