# The console: whose token, which version, and at what cost to the cluster

## Tokens

A console is a program with its owner's token, on a port that other users of the machine can reach.

| Option | Verdict |
| --- | --- |
| Trust loopback | Any local user, or a web page that rebinds its DNS name, reads the day |
| Serve the page from the nodes | Browsers don't trust the cluster's own authority, and a folder has no nodes |
| A session cookie | Cookies ignore ports, so every other server on 127.0.0.1 would receive it |
| A bearer header, with a random token for the owner and the cluster's own for others (chosen) | Revocation works with no code here. The owner's real token never reaches a URL or a terminal |

Every request first reads from the store with the caller's token, and only then looks in a cache. On a cluster that costs
3 to 4 ms of the console's CPU.

## Versions

A page is five requests, and a publication can fall between them. So the page first resolves the version, writes it into its
link, and names it in the rest. A snapshot of an unfinished day has no number, so the console keeps the last 16 that it opened,
and a page whose snapshot is gone is told to reload.

## Open pages

At first only Filling reloaded, and only after one success. Every other page stayed as it was drawn, through
publications and outages. The options were reasoned out, not timed.

| Option | Verdict |
| --- | --- |
| Reload the whole page on a timer | A pass over the tiles for every reader, and lost typing |
| Push events from the console | The cluster has no events to pass on, so the console would poll anyway. A stream also checks its token only once |
| Poll the list of days, and redraw only a page that is behind (chosen) | One small request shows a new day, snapshot or version, an outage and a revocation |

That request gives up after 2 s, where a command waits 30 s, so a change of coordinator can show as a short notice.
With a one-node cluster paused, the notice came after 2.5 to 3.9 s in three runs.
Queries moved from the URL to the body, since aiohttp refuses a request line over 8 kB, which 600 addresses exceed.

## Cost

`python -m bench.console` has 30 readers open pages at once. On 8 local nodes, one of them killed, with a day of 10 million
packets and the machine at a load of 40 to 50:

| Step | Hourly series of one source, console CPU | 30 pages of a different source each, median |
| --- | --- | --- |
| First version: a scan for each hour | not measured | 7.7 s |
| Pages kept with the pinned view | 116 to 135 ms | not measured |
| One scan across the 24 hours, for up to 4,096 rows | 5 to 9 ms | 1.3 s |

The guess had been that the heat map would be the slow panel. For one row it takes 7 ms.

Two more were found by reading, not by measuring. The overview asked seven readers for the same summary, and so made seven
passes over a filtered day. And each open filling view listed all of the day's receipts every three seconds, which on a full
day is 11,520 records from the coordinator, during the close. Now all viewers share one look, and it asks only for new receipts.

## The heat map

It is a roll-up of the selection, so it has no logic of its own on the nodes. Each end is rolled up by itself, so a map of
a /24 against everything is still 64 by 64. While roll-ups had one length, the longer window was widened in silence.
The first map of a day reads every by-source tile once. Keeping a coarse map in each tile's summary would avoid that, but would add to
every close. That was not tried.
