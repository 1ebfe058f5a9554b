# Leads own their bands' pages

## The problem

On a full day and 445 machines, 0.9 s passed between writing a close's manifest and answering. The coordinator sent every tile entry of the hour and the day to the leads, got them back, and stored them.
It then stored the manifest, and only after that had every node list the day's folder to it. All of that follows the size of the day, and none of it the new cells.

## The limit

After the tiles' additions are stored, something that names them must be stored, and then one pointer committed and journalled. A check of copies needs no write, so it can run beside one.

| After the last task | Before | Now |
| --- | --- | --- |
| Waits in turn | Pages, manifest, listing, commit, journal | Pages, manifest beside the listing, commit, journal |
| The coordinator receives | Every tile entry of two periods, and three names for each blob of the day | For each band, two entries and two short summaries, and one empty answer |
| Nodes that list their folder | Every holder | First holders, and the others only after 0.1 s |

These are counted from the code. The seconds that they save on separate machines have not been measured.

## Options

| Option | Verdict |
| --- | --- |
| A root page for each period that lists its bands | The manifest stays small, but every read of a row gains a hop |
| **The bands in the manifest** | A row needs the manifest and one band's page, which is far smaller than the old page. The manifest grows with bands times periods, and is compressed |
| Readers join the bands' top lists | A `top -n 20` would call every lead. So the coordinator joins lists of 100, and only longer ones are joined on request |
| Those joined lists in a blob of their own | One more wait for three copies. They go in front of the manifest instead, and get their holders when it is read |
| A stored list of all blobs, for audits | It repeats the pages, and a list that disagreed with them would delete live data. Not built |
| Leads show their copies as their band ends | In a rebuild, an early band's evidence would be half a minute old. They are asked while the manifest is written |

A page of an earlier release is taken for the page of one band that has all keys, so nothing is migrated.

## A wrong guess

Records under 4 KiB were first left uncompressed. A tiny day stores each summary twice, for its band and its period, and so a test's rebuild no longer fitted its disk. Now all over 256 bytes are compressed.

## What a test found

Random files of 1 to a million packets, with IPv6, scans, floods, repeated cells and earlier hours, were added in about 400 rounds. After each, the nine quantities and all five top lists of 100 and 1,000
were compared with a plain recount, for the day and one or two hours, and often the distributions too. None differed. The days had at most 3.4 million cells and the machine was overloaded, so this says nothing about speed.

| Tried | With |
| --- | --- |
| 3 to 5 nodes of up to three cores | Kills, pauses, damaged and removed indexes, full disks, rebuilds, expired captures, `send --watch` |
| 30 to 40 nodes | Kills, pauses, damaged indexes, added nodes, rebuilds |
| Days that an earlier release began | A folder, 3, 4 and 40 nodes, and a bare snapshot of 0.6.0 |
| Every copy of a page or a tile removed, or damaged | A late file. The day was added up again each time, but see below |

**Mended.** After a late file, `verify` called a sound day's services damaged. Their top cells are keyed by link, which several cells share, and a band that skips idle tiles joins its lists by key. Nothing read that list, so it is gone.

**Remains.**

- If every copy of an indexed tile is damaged, a late file still makes a version, which can't be read there. The day is added up again once something reads the tile, as `verify` and the check before expiry do.
- A node of two cores that paused during a small upload held it for 2 to 4 s, and up to 21 s if only its front process paused. In that case 0.6.0 took at most 2.7 s. The cause was not traced.

**Changed tests.** The replacements are as strict, but for two. The check that a round without indexes reads only the tiles that gain cells had been dropped, and is back. No test reads a bare snapshot from end to end; by hand it gave right answers.
